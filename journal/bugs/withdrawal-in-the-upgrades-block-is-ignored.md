# F2103: withdrawal in the upgrades block is ignored

**Found by** an independent, model-run test of the engine and of late approvals.

**How it showed.** An upgrade that waits in line lands although `--withdraw` has succeeded, if one block holds both.

Bob approves version 2. Just behind a long call, Ann's command sends the upgrade with `--wait none`. She
takes it back at once, within the default slot of 2 s. The withdrawal has the time at which the upgrade was
held, and so is not taken to be later. When the lock ends, version 2 lands. With --control a later block
holds it.

**Cause.** crates/ledger/src/engine/upgrades.rs `judge_upgrade` gives `has_withdrawn` the call's `held_at` in place of its signing date, and that wants `since < withdrawn`. Both are the block's time. (The same loss of the date lies behind the known replaced_upgrade_lands_from_the_line).

**Fix.** An upgrade keeps its date in line. See [Late words](../late-words.md).

**Test.** [`contracts/withdrawal_in_the_upgrades_block_is_ignored`](../../tests/regression/cases/contracts/withdrawal_in_the_upgrades_block_is_ignored.py).
