# F1261: a list's dry run omits the upload

**Found by** an independent, model-run test of the fixes of imports, lists and bank runs.

**How it showed.** A clerk passed the dry run, and ran out of coins in the upload.

**Cause.** The fee was only the approval's.

**Fix.** It includes every call that the upload has left. Before the upload, a `--max-units` below the default is an obstacle, since nothing can try it.

**Test.** `tests/regression/run F1261`.

**Cost.** The dry run builds every chunk. It ignores refunds, so it may ask for more coins than the command needs.
