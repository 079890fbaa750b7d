# F344: a moved member's counted vote is hidden

**Found by** an independent, model-run test of the changes to the treasury.

**How it showed.** 0.1.0 moved a member while ballots were open, and an import followed. After the upgrade her waiting vote failed as nobody's, and her statement lacked a vote that the tally counted.

**Cause.** The fix of F200 refuses a vote whose owner the records leave in doubt, and `standing` asks the same question. The model test excuses both for such members.

**Fix.** `standing` shows the row that the dividends of a statement show, with its vote. A refusal for this doubt says so, and names the two moves that end it.

**Test.** `a_move_that_an_import_has_followed_gives_no_vote_until_the_officers_confirm_it`, and `tests/regression/run F344`. The model tests excuse a missing standing
no longer, and two of them fail without the fix. The stories of the register now try the vote, where they took the standing for it.

**What is left.** Her waiting vote is still refused, since to take it would let a newcomer cast another's: see [F200](reused-id-after-a-move.md). The script shows that with `--lost`.
A newcomer with a reused id sees the older ballots' rows again, as they do the dividends'.

**Since rules 4.** The inference above is gone, with its tests. Such a row is unknown until the board links it, as `crates/treasury/tests/sandbox/heritage.rs` shows. See [Calls that carry their context](../calls-with-context.md).

**Still open.** In 0.4.0 a case passed only because it linked the member by hand before it looked. Its strict check is back, and is expected to fail.
