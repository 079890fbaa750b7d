# F3284: a passkey that cannot sign becomes an account's only key

**Found by** a model-run test of 0.6.0.

**How it showed.** A password manager signed without the flag "user verified". The console claimed an account with it, or dropped a working key for it, and the member could never pay.

**Cause.** The console never checked a signature by the node's rule.

**Fix.** A new passkey signs once before it is noted, and a derived key is replaced only by a passkey whose sign-in a node would have taken.

**Test.** `tests/regression/run F3284`, and `web/test/passkeys.test.ts`.

**Cost.** At a node, a claim without PRF takes one more prompt. At a gateway the pass serves as the trial.
