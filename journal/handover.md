# Handing a running chain over to other producers

[docs/tasks/changes.md](../docs/tasks/changes.md) says what operators do, and [docs/internals/consensus.md](../docs/internals/consensus.md#handing-over) has the rules. This is why they are as they are.

## Which committee counts

The first design chose a certificate's committee by its block's ancestry: a block records the change, a later one carries a final certificate for it, and
the new committee counts from that block's child on. A certificate would then mean nothing without its block's ancestors, and rival branches could give one round two leaders.

Instead **a round's number names its epoch**. Only a final decision starts an epoch, so there is one sequence of committees for all branches. A vote's bytes
are unchanged, and a certificate can still be checked alone, on any thread, by whoever has the handovers. The old committee goes on until the decision is
final, so a bare majority keeps confirming blocks across a change that it cannot finish.

The price is that a majority of the old committee must ask for the new epoch's first round. That is one more exchange, which fits in a slot.

## Smaller choices

| Choice | Instead of | Because |
| --- | --- | --- |
| An id is a producer's for good, and a key has one seat in its life | positions in the committee | Ids are in blocks, batches, pieces and every table of peers. With positions, each removal would have renumbered all of those in flight. |
| Nodes say by transaction that they are ready | asking operators to check | A final quorum of the next committee must be running, or the change would end finality. The same step tells whether enough have new rules. |
| A newcomer's declaration names its run | a recovery before it is approved | That run cannot have voted, so it starts with a fresh record. Any other run recovers as an empty disk does. |
| History keeps the code of the genesis, and only duties move | a code for each epoch | Old pieces and seals stay valid, and a newcomer rebuilds its share as after a lost disk. A chain that grows keeps copies of pieces and not smaller ones. |
| A producer approves one proposal at a time | a limit on proposals | Steps are free, so this is what bounds the state. |

## The next version of the rules

Add it to `Rules::ALL` and to the rulebooks, and leave `Rules::CURRENT` alone: that is what a chain has without any approval. `Rules::TRIAL` is such a
version. Only builds with debug assertions contain it, and they use it only if `MARROWGATE_TRIAL_RULES` is set.

## What went wrong on the way

| Found by | Bug |
| --- | --- |
| reading | When a handover came, consensus took in its record again. By then that held a vote that was not yet saved, which it could then pass on. |
| random faults | A handover was on disk only where its certificate had been made. That disk was wiped and the others restarted. Their records named an epoch that nobody could prove, so none counted as a witness and the chain stood still. Producers now save a handover before they act on it. This was seen only in consensus's own tests: a directed run of whole nodes got through without that file too. |
| the model check | With three producers becoming two, a wiped one had too few witnesses unless the leaver counted. That gave rule 5. |
| the simulator | A leaver that was cut off during its handover took itself for a producer for ever, and nobody fed it. Peers now show it a final block of the new epoch. |
| the simulator | A producer that was left alone held every piece of its history, and asked peers for them. |
| a property test | A newcomer took one piece from a producer that kept four. |

## What was checked

The model check runs the real state machine. These searches found no fork and no double vote:

| Change | With | Stages |
| --- | --- | ---: |
| 3 producers to 4 | any delivery and any rounds | 18,831 |
| 2 to 3 | real asks, and a crash of any producer | 8,409 |
| 2 to 3 | a wiped founder or newcomer, through its recovery | 278 and 399 |
| 4 to 3 | a wiped founder, in later rounds of the new committee | 1,281 |
| 3 to 4, and 4 to 3 | a liar that leads in both epochs, where confirmed blocks do fork | 65,145 and 38,077 |
| 4 to 5 | the same liar | 5,384,229 |
| 2 to 3 | a wiped founder, with blocks in both epochs | 4,038 |

`crates/consensus/plant.sh` has ten plants for the five rules. Eight fail a search, and the two that judge a round by the founders fail a test in virtual time. For rule 5 the
search only checks that a retired producer casts no vote. One that could show the fork did not finish.

The search among five first ran out of 4.5 GB, because certificates that differ only in their signers made different states. Where there are no restarts and no real asks, the adversary now always names the same
signers. That search then takes under 2 GB and 18 minutes on a busy machine.

Seeds 3,000,000 to 3,006,499 pass. Of them, 430 reached rival changes in confirmed blocks, 1,912 a bare majority across a change, 1,006 a liar, 1,091 a wiped
disk, and 1,229 a node that slept through two changes. Seed 3,001,520 first forked a final block, because its run went on removing seats beside a twin until three
were left. That is outside the fault model, so the run now stops at four. Of the seeds that had run by then, only that one's 500 were run again.

Seeds 3,006,500 to 3,019,749 ran later, on three builds, and 13,225 passed. Of those, 827 reached rival changes, 3,853 a bare majority, 1,944 a liar, 2,262 a wiped disk, and 2,469 a node that slept through two changes.
The profile of a seed is flat, so no way was found to make it cheaper. None of the 25 failures was a fork:

| Seeds | Failure |
| --- | --- |
| 3,011,039 and 3,015,307 | A wiped node was shown handovers that it could not check yet, and took that for a malformed message. It now passes over them. |
| 3,015,493 | The run wiped one of three producers while a newcomer was still recovering, and the chain waited for an operator, as it must. The simulated operators now answer that with `--trust-disk`. |
| 22 others | They missed the bound on recovering from the closing overload. [overload.md](overload.md#moves-among-two-producers) has the cause of the 14 that still do. |

`scenarios/changes` ran once in each mode on real nodes: 7 producers on a busy machine, 2 s blocks, and 500 transactions a second through one follower.

| In mid-payout | Slots lost | p99 of the worst 10 s | Violations |
| --- | ---: | ---: | ---: |
| all 7 replaced, in 14 changes and 129 blocks, beside a payout to 240,000 | 0 | 2,173 ms | 0 |
| a rolling restart, the trial rules and the profile `large`, beside a payout to 140,000 | 0 | 2,212 ms | 0 |

Each of the 16 changes took effect one block after the block with its last approval. So did the removal of a key that a thief's node was voting with, in a test of four producers.

A second run of each, all beside a payout to 240,000, again lost no slot and had no violation. The p99 of the worst 10 s was 2,201 ms for the replacement and 2,121 ms for the upgrade.
With a thief's node voting under the same load it was 2,188 ms, and the key was out one block after the last approval.

## A later check of the whole

The seeds first became stricter in two ways. A disk is wiped even beside a newcomer that is still recovering, and no block may be lost once the operators have trusted both disks.
And a message that its receiver passes over must be sound by the committees that its sender knows.

Seeds 3,000,000 to 3,017,499 then ran on one build, and 17,498 passed. Of those, 1,124 reached rival changes, 5,255 a bare majority, 2,593 a liar, 3,001 a wiped disk, and 3,294 a node that slept through two changes.
None missed the bound on recovering from overload. On the same build, 2,000 seeds with an emergency restart and 3,000 without changes all passed. These failed, on that build or the ones next to it:

| Seeds | Failure |
| --- | --- |
| 3,003,786 and 3,015,045 | The chain rightly stopped after a wipe, and the simulated operators did not see that it was their turn. The newcomer was of the next committee, or had voted but not recovered. |
| 3,012,827 and 3,024,128 | After a removal and a wipe, [old blocks could be had only with the leaver's disk](bugs/leavers-pieces-out-of-reach.md). Both were faults of the system. |

All 19 plants for the handover and the restart were caught again. `scenarios/changes` ran once more in each mode, on a busy machine, beside a payout to 240,000. No run had a violation.

| Mode | Longest gap between blocks of 2 s | p99 of the worst 10 s | Also |
| --- | ---: | ---: | --- |
| all 7 replaced | 2,047 ms | 2,153 ms | |
| rolling upgrade, and then a profile | 2,025 ms | 2,116 ms | |
| stolen key | 2,126 ms | 2,286 ms | out one block after the last approval |
| emergency restart, after 20 s without finality | 4,417 ms | 24,416 ms | final 1,436 ms after the last acceptance |

The script counted -1 lost slots for the first and none for the last, because it rounded a span of time down. It could so have hidden one lost slot in the earlier runs, and now rounds to the nearest.
In one run of `lose-every-disk`, the backup had all 53 final blocks, and its greatest lag was 1.0 s.

## After the fixes for recovery from overload

Seeds 3,000,000 to 3,025,999 all passed with [those fixes](overload.md#what-each-of-those-gained) and the one for [a leaver's word](bugs/a-leaver-vouches-for-freshness.md).
Recovery from overload took 27% of its bound at the median, about 49% at the 99th percentile, and 73% at worst.
Of the next 38,000, two missed that bound, and none failed otherwise. All 100,000 [passed later](sweeps.md#the-sweep-with-changes).

Three things that the seeds seldom or never reach now have directed tests: a wipe that stops the chain until two disks are trusted, a second emergency restart, and a pledge that an ordinary change frees. None of those showed a fault.

## The rows again

`scenarios/changes` ran once in each mode at `6f22dab3`, in the dev profile, on a machine with a load of 80 to 140. Each ran beside a payout to 240,000, and none had a violation.

| Mode | Slots lost | p99 of the worst 10 s | Also |
| --- | ---: | ---: | --- |
| all 7 replaced | 0 | 2,176 ms | An empty node then joined from the genesis by a state sync, proved a balance and gave block 1 |
| rolling upgrade, and then a profile | 0 | 2,181 ms | |
| stolen key | 0 | 2,218 ms | out one block after the last approval |
| emergency restart, after 20 s without finality | 3 | 29,076 ms | final 2,167 ms after the last acceptance |

All 19 plants for the handover and the restart were caught again. All 21 searches of those two passed, the large ones included. Both ran at `6007cddf`, before producers lingered for the finalize vote.
In one run of `lose-every-disk`, the backup had all 78 final blocks, its greatest lag was 1.0 s, and restoring it took 18 s.

At `1877436a`, after lingering, the modes ran again. On cores that other tests kept full, **replacing all 7 lost 3 slots, with a worst 10 s of 17.7 s**, and the run with the stolen key had 15.3 s.
On five cores of their own, those two lost no slot and had 2,287 and 2,315 ms. The upgrade had lost none, with 2,298 ms. The key was out after one block, the restart took 2,044 ms, and the backup had all 76 final blocks.
