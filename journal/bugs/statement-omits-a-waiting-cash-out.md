# F1016: a statement omits a cash-out that waits for a payout

**Found by** the project's own records, from which an independent, model-run test made a script.

**How it showed.** The coins had left the balance, and nothing said where they were.

**Cause.** Only the fund's state was read.

**Fix.** The member's open calls are listed too.

**Test.** `tests/regression/run F1016`.

**Cost.** One more read.
