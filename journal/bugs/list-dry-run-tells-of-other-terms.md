# F1260: a paid list's dry run tells of other terms

**Found by** an independent, model-run test of the fixes of imports, lists and bank runs.

**How it showed.** The very same file was said to have been paid on other terms.

**Cause.** The dry run tried to begin an upload, which the real command skips for a paid list.

**Fix.** For a list that is paid or wholly uploaded, it tries the approval, as the real command does.

**Test.** `tests/regression/run F1260`.

**Cost.** None.
