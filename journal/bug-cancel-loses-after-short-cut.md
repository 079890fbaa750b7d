# F151: a cancel loses after a short cut

An independent, model-run test of clients' records under faults found it.

**How it shows.** In a halt, a cancel that a producer accepted can lose to the first block of a producer that was cut off.

**Cause, as far as known.** Nothing is sent to a quiet producer, and its lane of votes recovers before that of batches.

**Test.** `known-bugs/cases/record/cancel_loses_after_short_cut.py`, which `known-bugs/run F151` runs.

It is open, as there has been no time to try a fix.
