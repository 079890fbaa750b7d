# F109: console shows old figures

An independent, model-run test of the web console found it.

**How it shows.** It shows old figures as current when a read fails while `/v1/status` answers, on the overview, an account and a ballot.

**Cause, as far as known.** The banner watches only `/v1/status`, and pages drop the error of `useLoad`.

**Test.** `known-bugs/cases/console/old_figures_as_current.py`, which `known-bugs/run F109` runs. It shows only the overview.

It is open, as there has been no time to try a fix.
