# F96: an earlier vote replaces the latest one

**Found by** an independent, model-run test of the treasury, sheets and ballots.

**How it showed.** After a vote from a clock an hour ahead, two more got the same date, and the earlier one
won.

**Cause.** The command believed its machine's clock, and then dated each vote 1 ms past the one that stood.

**Fix.** The command and the TypeScript client date votes by one rule, which keeps the date within two slots
of the chain's time.

**Test.** `crates/treasury/tests/vote_dates.json` holds both to it. The rule is new code, so that test had
nothing to fail on; the test that found the bug passes.

**In the contract.** Two votes can still have one date, and nothing then tells which was signed later. The second to arrive is
refused if it is another choice: a member who has just sent it sees that and votes again, and a forgotten one changes
nothing. `a_vote_does_not_replace_another_choice_with_the_same_time` in `crates/treasury/tests/sandbox/late.rs` shows it.
