# F1093: a private window loses a member's only key

**Found by** an independent, model-run test of outside services and devices.

**How it showed.** Without PRF, a claim in a private window used the link up. The next day the passkey opened nothing.

**Cause.** The key was kept in the browser's storage alone.

**Fix.** The key [follows from the passkey](../keys-from-passkeys.md) without PRF too. A page cannot tell a private window, so a question would only have been a warning.

**Test.** "a passkey without PRF opens the account" in `web/test/takeovers.test.ts`, and the case `console/private_window_loses_the_key`.

**Cost, and what is left.** Whoever can read the passkey's user handle can derive the key. Keys that 0.4.0 made stay in one browser.
