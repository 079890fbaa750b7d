# F555 to F558: failures that last

An independent, model-run test kept a third of the producers away for longer than any earlier test had. It found four faults. Each figure here is from one run of its case under `tests/regression/cases/overload`, on a busy machine.

## A hung disk halves the rate of blocks (F555)

While finality lags, every fourth block waits for it, so that slow voters can catch up. A producer with a hung disk still counts as a voter, so the others waited 8 s in every four blocks for nothing: 16 blocks in 30 slots.

**Wrong guess.** The first fix waited only for voters whose last vote was within 8 blocks. `a_fast_majority_waits_for_finality_when_the_others_are_slow` then had no final block for 120 s. A slow producer casts no vote at all until the waits have let it catch up, so its lag does not tell it from a hung one.

**Fix.** Only the outcome tells them apart. The waits go on for as many blocks as fill 40 s, but at least 20 and at most 48. After that, only every 128th block waits while a needed voter is far behind. The rule depends on heights, so the producers agree on which block waits. The case then had 30 blocks with the first fix, and 28 with this one.

**Left.** A producer that is slower than the chain and far behind now gets less help. It depends on the leaders' making blocks that it has the capacity for.

## Payments are forgotten soon after they become final (F556)

The window was counted from the confirmed block. So when finality returned, the stall's older blocks were already outside it, and went at the next checkpoint: 56 blocks after they became final, with a window of 600. A file's age now counts from the last file that was complete before its blocks were final, which the log's own certificates show, also after a restart. The payment was then known for 632 blocks. The cost is disk: the stall stays for one window more, unless under 256 MiB are free.

## An outage is sent twice (F557)

A producer that jumps to a later state cannot prove that its own confirmed blocks are part of the final chain. So it sends their transactions again, though their nonces are used, since that is how a loser learns its fate. Followers were held to 1/64 of a block for those, by their upstream. Nothing held a producer, and one block had 2,320 repeats where 37 were due. A producer now queues them, and lets one block's share go with each block, once it is ready.

**Left.** They are all still sent in the end, and stored for good. Not sending them would need the peers' word on the hash of that old block. Or it would give up the promise that an acknowledged transaction reaches a block, in the rare case that liars undo a confirmed one. Neither was built.

## A halted chain cannot be audited (F558)

`audit` waited for a ready node, and a halted chain has none. It trusts nothing that the node says, so it now takes a stale one, and says how old that is. `--trust-disk` on a follower excused a rollback but not a copy, which is what a backup is. It now excuses both.
