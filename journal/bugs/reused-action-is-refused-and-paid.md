# F1209: a reused action is refused and paid

**Found by** an independent, model-run test of contracts' authors and the clients.

**How it showed.** A program changed its action after signing. `wait` threw `bad_signature`, and the payment became final.

**Cause.** The signer and the client kept the caller's object, and sent it again as it then was.

**Fix.** The signer copies the action, and the client copies each transaction that it is given.

**Test.** `tests/regression/run F1209`.
