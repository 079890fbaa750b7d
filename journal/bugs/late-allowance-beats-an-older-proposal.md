# F2311: a late allowance beats a correction that was proposed first

**Found by** an independent, model-run test of deadlines and late copies.

**How it showed.** An officer's approval of a wrong allowance was held back. She set the right one by approving an older proposal. The held approval then arrived, and set the wrong one.

**Cause.** An allowance is dated by its proposal, and an approval of a motion has no date of its own.

**Fix.** Under rules 6 an order [names its turn and its version](../turns-and-versions.md). The correction raises both, so the held approval fails.

**Test.** [`contracts/late_allowance_beats_an_older_proposal`](../../tests/regression/cases/contracts/late_allowance_beats_an_older_proposal.py).
