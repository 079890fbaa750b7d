# F2312: a slow disk costs slots for good

**Found by** an independent, model-run check of a record under faults.

**How it showed.** One of five producers was down, and another's disk took 2.5 s for each sync. Nothing became final, and 38% of slots had a block, against 94% in 0.4.0.

**Cause.** `crates/replica/src/replica/laggards.rs` takes a producer whose height rises for one that is catching up, so the others wait for it after every few blocks, though it never votes in time.

**Fix.** Producers already report how long their syncs take. No block now waits for a needed voter whose syncs are too slow for any wait to help. See [the chain's pace](../the-chains-pace.md).
Asking that it gets closer would not have done: a producer that is slower than the chain gets closer only while the others wait, so they would never begin to.

**Test.** [`consensus/slow_disk_costs_slots_for_good`](../../tests/regression/cases/consensus/slow_disk_costs_slots_for_good.py).
