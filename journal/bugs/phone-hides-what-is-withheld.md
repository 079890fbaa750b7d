# F1431: a phone hides what is withheld of a list's rows

**Found by** an independent, model-run test of the console.

**How it showed.** A row showed only its net amount, with no hint of further columns.

**Cause.** Those columns are dropped on narrow screens.

**Fix.** Every screen has the columns of `treasury export`.

**Test.** `web/test/proposals.test.ts`.
