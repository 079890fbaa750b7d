# F3524: the pages for a new key say what is not so

**Found by** a model-run test of 0.6.0.

**How it showed.** A signed-out member was told to give the board their lost key. "The board has approved this key" could stand above another key. Signing in with a key that waits said to ask for a new one, and after a replacement it asked only for the lost passkey. An open invitation stopped working with its pass.

**Cause.** The browser did not remember which keys had been used, and showed whichever refusal came last.

**Fix.** It marks a used key. A refusal of all passes is that of the latest, and names the day from which the key works. A sign-in tries each key apart from the page's passes, and an invitation signs its pass again.

**Test.** `web/test/gateway.test.ts`.
