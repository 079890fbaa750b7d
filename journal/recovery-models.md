# Checking recovery before trusting it

Until 0.5.0 no seed could give up a final block. Seeds restored only a minority, had no marks, and never used `--trust-disk` where it could lose anything. So every bug of
restores and lost branches was found by a script on real nodes, one at a time, and each patch bred another. [Timelines](timelines.md) replace those patches. This is how they are checked.

## Three checks, since none reaches everything

| Check | Runs | Has | Lacks |
| --- | --- | --- | --- |
| `crates/consensus/tests/timelines` | a model of the rules that shares no code with the product | rival restarts, reused files, unlimited lost disks, Byzantine producers, a handover in three moves | rounds: a block is made in one move |
| `crates/consensus/tests/model` | the real state machine | rounds, locks, handovers and Byzantine leaders | more than one restart. The rule of `assemble` is restated, since that code needs disks |
| stories, in `crates/sim` | the real replica, `card`, `assemble`, `join` and `restore` | crashes in each step, real backups, progress | exhaustiveness |

The first plan for the second check gave each producer a move "give a card", as pledges had one. That is not needed. A producer that joins signs nothing more, so every stage
of every search already is a moment at which any of them may have stopped. The search now tries each certified block as a base at each stage. That adds no stage: eight searches
had the same numbers of stages and states before and after, such as 45,324 and 12,939, and took 30 s of processor time in place of 34 s on a busy machine.

## What the model found in the design

The design had passed a search of 13.8 million states with no Byzantine producers, in which a change took effect in one move. Adding those two gave these.

| Finding | The shortest run | Outcome |
| --- | --- | --- |
| "The base has the highest round" can drop a final block that an honest card holds | Four become five. With one Byzantine vote, the old committee makes a block final and the new one confirms a rival in a later round | Fixed: the base must descend from every sound card's hard lock |
| In a handover, one Byzantine card can make "lossless" false | Five become four. Cards of `a`, `b` and the Byzantine `e` are a majority of five, while `c`, `d` and `e` make a block final among four | At first kept as a limit, and then fixed: it takes a majority of both committees. A site that is lost in a change may now need `--may-lose-blocks` |
| A lossless restart survives fewer Byzantine producers than final blocks do | Two of seven | A limit, as it was of emergency restarts: a majority and a final quorum have only two in common |
| A change that was final at the base still has a valid handover, for the very epoch that the restart takes | Two producers that the restart left out follow it, and fork the new timeline | The code already refused it. It is now a weakening |

The first was a wrong guess of the model's own. It compared a base and a lock by round, because two sound cards can be locked on sibling blocks, and only a later round frees
a soft lock. That is right for soft locks and wrong for hard ones. The search said so on its first run.

Each of 23 weakened rules gives its violation, and the tests demand that. Before the rule of two committees, which only refuses more, the larger searches found nothing else in 60 million states. The largest had 21.6 million, for four machines,
four blocks, two changes and a restart. Those with a Byzantine producer lose no disk, since beside one a lost disk counts as a second.

## Stories on the old design

The stories first ran against `--trust-disk`, with three kinds of slip. [The patch](../experiments/stories-on-trust-disk/README.md) is kept. About 1,300 seeds from 5,000,000 gave these.

| Seeds, less 5,000,000 | What they showed | Known as |
| --- | --- | --- |
| 872 | Three producers were rolled back and lost their marks. They logged a warning, and confirmed a second block 19 | F2006 |
| 665, 722, 27 | The same loss, seen earlier: a producer votes again in a round that it has forgotten, or stops because it meets its own later vote. Four more seeds stopped that way | F2006 |
| 615, 1,295 | A node that had gone back with the others took a block of the branch that they had given up | the class of F2464 and F2466 |
| 1,230 | A node of a lost branch came back, and the restored producers stopped with conflicting final blocks | the class of F2353 |
| 65 others, such as 60 and 77 | The producers never went on. In those two, some had entered an epoch that the others had not | not traced. Some are waits that 0.5.0 intends |

**That is less than was hoped.** No seed was matched to F1643, F2463, F2465, F2467, F2468, F2469 or F2470. Each needs three or four particular events in order, and some need what the
simulator lacks, such as a seed that is spelled otherwise than the address that it advertises. Tuning the stories for a design that was being deleted did not seem worth it.
`crates/sim/tests/cluster/restarts.rs` sets up a lost seat, an abandoned backup and a sleeper directly, on the new design.

The first attempt failed 70 of 300 seeds for a reason that was no bug. It waited for the heights to agree before going back, and 0.5.0 fetches from a follower only after `--trust-disk`.

## Stories on timelines

A seed's run changes with the code, so the numbers here name runs of that day. The first 1,120 stories showed no fork, no stray block, no false claim and no stuck majority. These were the product's faults, all found before it was released.

| Fault | Found by | Fix |
| --- | --- | --- |
| **One card gave two votes, and final blocks were replaced.** A producer whose mark was gone made a card, and its home was saved in a snapshot. It joined, made blocks, was rolled back, had its mark deleted as the runbook says, and joined the same file again. The card had noted "no mark", and that was true once more | seed 5,003,414, one of about 2,500 | Every card gets a mark |
| After a join, a producer was ready before it held the base, and so served less than clients had seen | 6 of 1,000 seeds, such as 5,000,233 | It waits for the base |
| In a halt, 20 followers asked for a place 222 times in 10 s, where the bound is 200 | two tests that were not changed | Only a follower that is ahead keeps its link |

The first two now have directed tests. The model could not have found the first. There a lost disk loses its cards by definition, and how a card dies is just what the code had wrong.

Damaged disks came last, and one of 1,500 such stories stopped. A lone producer could run its log only up to block 8, and its card named that block. The log also showed later final
blocks, so its own join set the data aside, and the restore up to the base gave it no block at all. Nobody then held the base. Nothing is lost, since the data is kept. By reading, that
restore looked for a certificate only in the log, which began after the base. Two later seeds stopped the same way, because damage hid which timeline the data was of. All three are fixed.

Several failures were the checkers' own, and the first changed the runbook's first step.

| The checker assumed | But |
| --- | --- |
| every node's height comes to agree in a halt | A follower that is behind catches up only once blocks are made. Only the producers must reach the highest block |
| the final heights agree | A follower may know that a block is final while a bare majority has only confirmed it. The confirmed heights count |
| a producer always takes a follower's later blocks | It takes no state that would skip blocks which nobody could fetch later, and says so. The operators then restore the follower's data into it |
| a producer always catches up from another | On a chain that 0.5.0 may have run, it fetches no state without proof. One story in 400 then needs its data moved aside, as its log says |
| the base is a block that some node has shown | It may be only prepared. A timeline now inherits its past once a node has shown the base |
| both ends of a link are on one timeline | One end may have joined while a partition hid that the link had broken |

In the first 120 stories only 4 set any data aside, since whoever held the last blocks usually took part. A third of the large disasters now also cut off all who are spared.

## Planted bugs

`crates/sim/plant.sh` has 17 for these rules. The stories catch nine, each within the first 120 seeds. They missed two more in some hundreds of seeds: an ignored bucket, and a lossless
restart that opens too early. The first needs a lone producer that is rolled back with its mark. The second needs five producers, a site that comes back, and a signer that goes on with it.
Directed tests catch those two and six others, so the script runs such a test where seeds would take too long.
