# F2734: a repeated `rekey` is called lapsed

**How it showed.** A `rekey`, `rename` or `readmit` died and was run again. The second run failed if the first one's transaction landed meanwhile.

**Cause.** The member had changed since the plan, and the command did not look at how.

**Fix.** After such a failure it plans again. If nothing is left to do, it answers as any later run would. It never sends the change again.

**Test.** [`treasury/repeated_rekey_is_called_lapsed`](../../tests/regression/cases/treasury/repeated_rekey_is_called_lapsed.py).
