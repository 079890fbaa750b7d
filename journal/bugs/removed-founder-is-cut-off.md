# F3214: a removed founder is cut off, and its backup stops

**Found by** a model-run test of 0.6.0.

**How it showed.** The manual and its own log said that it goes on as a follower, but the others turned it away.

**Cause.** A founder is admitted only as a producer, and nothing said so.

**Fix.** A removed key must not stay admitted by itself, since it may be stolen. So `chain propose` and `chain approve` say beforehand what to do, the manual has the step, and the leaver's log names it. A node logs each former producer that it still admits.

**Test.** [`recovery/removed_founder_is_cut_off`](../../tests/regression/cases/recovery/removed_founder_is_cut_off.py).
