# F3226: a second upload that the bank refused in words was credited

**Found by** a model-run test of 0.6.0.

**How it showed.** The bank paid a file, and refused its second copy with the code NARR and the words "Duplicate File". `bank return --report` credited everyone in it.

**Cause.** The reader had a list of codes that mean a duplicate, and took any other for proof that nothing was paid.

**Fix.** [The reconciler](../one-reconciler.md) credits only for a closed list of reasons.

**Test.** [`bank/duplicate_in_words_is_credited`](../../tests/regression/cases/bank/duplicate_in_words_is_credited.py), and the tests of `bank/reconcile.rs`.
