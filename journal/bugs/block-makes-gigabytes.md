# F40: short calls make one block take gigabytes

**Found by** an independent, model-run test of the ledger. 900 calls worth under 2 coins killed every producer, and again at each restart.

**Cause.** Effort bounded a block's time, and nothing bounded its memory. A write to a key under 500 full branches copies 500 KB, and
`snapshot_keep` holds on to each copy. The price of depth also uses the tree as the call found it, so a long call pays nothing for depth that it makes.

**Fix**, in rules 3. A run counts the chunks on the paths that it writes, and its effort is no less than 32 ns for each byte.
[docs/internals/ledger.md](../../docs/internals/ledger.md#bytes) has the rule and the bounds. Using effort keeps the three orders of release and the reserved share as they are,
and it binds calls that waited or were frozen before the move.

| Tried or weighed | Outcome |
| --- | --- |
| Count only kept snapshots | not enough: writes to 12,000 full buckets made 39 MB in a 200 ms slot, and kept nothing |
| Count every write's whole path | every call would count the top of its tree. So a chunk counts once until something may hold a version |
| Add bytes to time | would slow ordinary calls. A run counts the larger of the two |
| Look at the effort every 250 units, in place of 2,000 | a lone computation at short slots lost the end of each step to its module's loading, and `a_long_call_does_and_costs_what_its_simulation_said` failed. Only bytes now end a step between slices |

**Tests.** `crates/ledger/tests/ledger/memory.rs`. With the rate set to 0, five of its six fail, with 39 to 98 MB against a bound of 20. The first version of the property
test passed without the fix, and was given more calls that keep snapshots. On four real producers capped at 1 GiB, the first script peaks at 596 MB and the chain goes on.

**All at once.** `ledger/all_at_once.py` sends this with the inputs of F12, F39 and F41 to F46, beside 2,000 transfers a second and a payout to 400,000, to four producers of 2 GiB. Its first draft sent these 900 calls
three times, and its 31 GB of kept snapshots filled the disk, which is F34. With them sent once, as here, and the homes in memory, no producer passed 1.2 GB, the payout took 312 blocks, and a wiped producer joined in 83 s.

**Cost.** Calls that write widely in a large tree get fewer extensions. See [runs-of-later-releases.md](../runs-of-later-releases.md#what-the-fixes-of-030-cost).

**Left.**
- Guaranteed steps are never cut. 25 of them, each writing 24 keys that the computation had spent hours making deep, could make 300 MB. That is worked out, not run.
- Accounts are not counted. [F116](deep-accounts-slow-blocks.md) keeps them shallow.
- What is kept stays on disk for good, at today's price (F34).
