# F57: a second restore overwrote the `aside-*` files

**Found by** an independent, model-run test of edge cases.

**How it showed.** The last copy of a lost branch's final blocks was replaced by the next branch's.

**Cause.** The archive and the log each renamed a file to `aside-NAME`, and a rename replaces.

**Fix.** Both use `Disk::set_aside`, which numbers a name that is taken.

**Test.** `a_file_that_is_set_aside_never_replaces_an_earlier_one`, and `tests/regression/run F57`.

**Cost.** One look-up for each file that is set aside.
