# F1431: a phone hides what is withheld of a list's rows

**Found by** an independent, model-run test of the console.

**How it showed.** A row showed only its net amount, with no hint of further columns.

**Cause.** Those columns are dropped on narrow screens.

**Fix.** None yet.

**Test.** F1431 in `web/test/open-board.test.ts`, which is expected to fail.
