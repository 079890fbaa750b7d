# F2311: a late allowance beats a correction that was proposed first

**Found by** an independent, model-run test of deadlines and late copies.

**How it showed.** An officer's approval of a wrong allowance was held back. She set the right one by approving an older proposal. The held approval then arrived, and set the wrong one.

**Cause.** An allowance is dated by its proposal, and an approval of a motion has no date of its own.

**Open.** Dating an allowance by when it is carried out would end this. But then a late approval of a mistake would make the open proposal of its correction lapse. Revoking the mistaken approval ends its copies.

**Test.** [`contracts/late_allowance_beats_an_older_proposal`](../../tests/regression/cases/contracts/late_allowance_beats_an_older_proposal.py), which is expected to fail.
