# F3323: a later long call passes one that waits for memory

**Found by** a model-run test of 0.6.0.

**How it showed.** A sender's later long call to a contract landed before an earlier one that waited for large memory. The manual lets only short calls pass.

**Cause.** Calls that wait for memory have a lane of their own, so that they hold up no ordinary call. That was the fix of F1079.

**Fix.** None yet.

**Test.** [`ledger/later_long_call_passes_a_large_one`](../../tests/regression/cases/ledger/later_long_call_passes_a_large_one.py), which is expected to fail.
