# F138: the backlog blinds the trial

**Found by** an independent, model-run test of the operators' and officers' tools.

**How it showed.** On a fund with over about 330 payments from 0.1.0, dry runs passed payments that had to fail.

**Cause.** The first order after the upgrade indexed the old ids, which used up the trial's units before any check.

**Fix.** The fund and the ballots index their old ids in the move to rules 3, by `take_over`. No order has a backlog.

**Test.** `no_new_id_may_look_like_an_old_one_however_many_those_are` in `crates/treasury/tests/sandbox/upgrade.rs`.

**Cost, and what is left.** The first block of rules 3 writes one record for each old id.
