# F18: early time and unchecked ids

The project's own records admitted it.

**How it shows.** After missed slots a released call sees a time that is too early. On a fund of 0.1.0, only 16 old ids are checked for look-alikes.

**Cause, as far as known.** A released call sees the earliest time that its block may have, and an order in the old form has prepaid for no index. See [waiting.md](../waiting.md) and [lapsing-approvals.md](../lapsing-approvals.md).

**The ids are fixed.** The move to rules 3 indexes them all, as for [F138](backlog-blinds-the-trial.md).
`no_new_id_may_look_like_an_old_one_however_many_those_are` in `crates/treasury/tests/sandbox/upgrade.rs` tries both forms of an order.

**The early time stays**, and `tests/regression/run F18` shows it: 8 s early after a stop of 10 s. The time lies between that of the block that held the call and that of the block that runs it,
and never goes back, so the call ends as it would have in the first slot that was missed. To give it the block's own time, no call could leave its line before the proposal, and
50,000 would take far more than 15 blocks or delay every other transaction.

**Since rules 4** the early time is fixed too. See [The time that a call sees after a halt](../time-after-a-halt.md).
