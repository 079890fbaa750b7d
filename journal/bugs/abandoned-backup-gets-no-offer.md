# F2346: producers on an abandoned backup get no offer

**Found by** an independent, model-run test of nodes from lost branches.

**How it showed.** Producers were restored from a backup of a branch that had been given up. The chain that stood had since changed its price, and a running follower had every block of it. The producers went on without those blocks, and a final payment was lost.

**Cause.** The fix of [F2225](follower-unseats-a-rebuilt-producer.md) withheld every handover after a conflict. The follower's only offer was of the later epoch, so the producers could not check it. That fix took the node that finds a conflict for the stray one, though it may be either.

**Fix.** A producer that seeks the chain is shown the handovers in spite of a conflict.

**Cost.** Such a producer can again be shown a given-up change, as in 0.4.0. That can stop a chain, but the other way loses blocks.

**Tests.** [`recovery/abandoned_backup_gets_no_offer`](../../tests/regression/cases/recovery/abandoned_backup_gets_no_offer.py), and the simulator's `a_follower_shows_no_change_to_a_producer_of_another_branch_and_does_not_stop_for_it`.
