# F3280: a claim ends in a JavaScript error

**Found by** a model-run test of 0.6.0.

**How it showed.** A password manager's reply lacked `getPublicKey`, and the page showed the error.

**Cause.** The console relied on a method that is optional in practice.

**Fix.** It reads the key from the attestation, and the trial signature confirms it.

**Test.** `tests/regression/run F3280`.
