# F194: a newcomer gets another's vote

**Found by** an independent, model-run test of the treasury's upgrade.

**How it showed.** 0.1.0 corrected and moved a member and gave their old id to a newcomer, whom 0.2.0 then moved. The
newcomer had that member's vote in a ballot that was still open, and their rows.

**Cause.** An id with no `Past` was given any row with that id, if its member had moved since 0.1.0. That was a guess, made
for members whom 0.2.0 had moved, since `take_over` skipped its departures.

**Fix.** The guess is deleted, so that one rule is left: a row is a member's only if a record ties its address to them.
`take_over` now reads the departures of 0.2.0 too, and takes each member's earliest for where 0.1.0 left them.

**Test.** `a_newcomer_with_a_corrected_members_old_id_has_no_past_when_the_second_release_has_moved_them` in
`crates/treasury/tests/sandbox/heritage.rs`, and `tests/regression/run F194`. The model had missed it because its stories held no
corrected id under 0.1.0 and never crossed both releases. `crates/treasury/tests/model/heritage.rs` tells such stories. It
failed without the fix, and passes 30,000 seeds with it. It also found [F200](reused-id-after-a-move.md).

**Cost.** A member of 0.1.0 loses its rows if 0.2.0 passed their address to another, who then left it. That replaced the only
record of who had been there. The guess was usually right about them.

**Since rules 4.** The inference above is gone, with its tests. Such a row is unknown until the board links it, as `crates/treasury/tests/sandbox/heritage.rs` shows. See [Calls that carry their context](../calls-with-context.md).
