# F18: early time and unchecked ids

The project's own records admitted it.

**How it shows.** After missed slots a released call sees a time that is too early. On a fund of 0.1.0, only 16 old ids are checked for look-alikes.

**Cause, as far as known.** A released call sees the earliest time that its block may have, and an order in the old form has prepaid for no index. See [waiting.md](waiting.md) and [lapsing-approvals.md](lapsing-approvals.md).

**The ids are fixed.** The move to rules 3 indexes them all, as for [F138](bug-backlog-blinds-the-trial.md).
`no_new_id_may_look_like_an_old_one_however_many_those_are` in `crates/treasury/tests/sandbox/upgrade.rs` tries both forms of an order.

The early time is open, and has no test yet.
