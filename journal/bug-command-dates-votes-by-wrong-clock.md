# F96: an earlier vote replaces the latest one (the command's part)

**Found by** an independent, model-run test of the treasury, sheets and ballots.

**How it showed.** After a vote from a clock an hour ahead, two more got the same date, and the earlier one
won.

**Cause.** The command believed its machine's clock, and then dated each vote 1 ms past the one that stood.

**Fix.** The command and the TypeScript client date votes by one rule, which keeps the date within two slots
of the chain's time.

**Test.** `crates/treasury/tests/vote_dates.json` holds both to it. The rule is new code, so that test had
nothing to fail on; the test that found the bug passes.

**Cost, and what is left.** After a vote that a released command dated ahead, two later ones can still tie.
Only the contract can settle that.
