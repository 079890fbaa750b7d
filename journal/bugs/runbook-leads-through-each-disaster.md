# F2557: what following the runbook showed

**Found by** an independent, model-run test of [timelines](../timelines.md) before their release, on real nodes.

| What was done | What showed | Fix |
| --- | --- | --- |
| A card on a node with a continuous backup | The command panicked, since it ran inside the runtime and the backup has its own. | It runs outside. |
| Empty producers beside a follower with a full backup | They fetched its state in mid-segment, and never got the blocks before it. A guard had been deleted with the offers, though it was about data and not about branches. | The guard is back. |
| Step 1 with an empty follower | "Until their heights agree" never came, since a halted producer feeds nobody. | The step waits only for the producers. |
| `kill -9`, a card, a power cut, and then the join | The card named marks that were not synced. All three producers joined blank, and a lossless restart never opened. | The marks are synced first. |
| An archive with given-up blocks joins from beyond the base | Its index was set aside. | [F2559](join-keeps-an-irreplaceable-index.md) |

The story that goes through every disaster passed at its first run, and so found none of these. Two came from the old cases, one from the old tests of real nodes, one from the promise check's power cuts, and one from asking what else a join moves aside.

**Test.** [`recovery/runbook_leads_through_each_disaster`](../../tests/regression/cases/recovery/runbook_leads_through_each_disaster.py), [`recovery/later_blocks_turn_up_after_a_restart`](../../tests/regression/cases/recovery/later_blocks_turn_up_after_a_restart.py), [`recovery/half_the_disks_need_no_restart`](../../tests/regression/cases/recovery/half_the_disks_need_no_restart.py).
