# F3140: on an upgraded chain, a needed producer waits for proof

**Found by** an independent, model-run [trial of upgrades and recovery](../upgrade-and-recovery-trials.md).

**How it shows.** It is the stop of [F2465](moved-sleeper-never-completes-a-majority.md), on a chain that began before rules 6 and was never restarted. One of five producers is off while two get new disks,
and then the other two fail. Three of five run, but nobody can name the first one's last block, so it stays there. The move to rules 6 does not help. Release 0.5.0 went on after 20 s, unless that producer had once used `--trust-disk`.

**Cause.** `vet_offer` in sync/conflict.rs demands proof wherever an earlier release may have left a lost branch.

**Why it stays open.** Without that demand, [F2466](rebuilt-producer-jumps-to-a-lost-branch.md) returns on such chains, and sets final blocks aside. A lossless restart ends the wait for good, and the log and the runbook say so.

**Test.** [`recovery/moved_sleeper_never_completes_a_majority --rules-5`](../../tests/regression/cases/recovery/moved_sleeper_never_completes_a_majority.py), which also checks the restart.
