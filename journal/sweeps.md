# Sweeps of 100,000 seeds

The tests run the first 1,000 seeds. Each of these faults passed those, and needed the larger sweep.

| Sweep at | Failed | Causes |
| --- | --- | --- |
| `e57b29a` | at least 19; it was read before every part had ended | ten stopped the chain after clocks jumped in turn, since a minority could date a block far ahead. Two left a node behind for ever at a fork over a damaged block. Four were the simulator starting a dividend before its import had run. Three missed the throughput demanded after healing |
| `606f21d` | 3 | 48264 lost a block that had been confirmed without a sync, on the shorter of two branches. The other two are below |
| `ceb9e9b` | 2 | 77013 and 57561, which are below |
| `22c63b9` | 4 | 22806, 85302, 43008 and 21901, all on progress and [two still open](#the-four-at-22c63b9) |

A seed is a poor regression test. Two that had found a bug passed on the next build without reaching it, because other changes had moved their draws, and they were nearly
taken as proof of the fix. A directed test that fails without the fix took their place.

**77013.** One of three producers had to go back to a fork, and so to run a confirmed block again that its log had lost. The only remedy was a state sync, and nothing was
final yet. The block is now fetched and run like any candidate, and only its state is kept. That replaced the special reason to sync: a block that nobody gives leads to one anyway.
Undoing the chain down to the damage would have been as short, but tells clients that blocks are undone which are not.

**57561** was the test's fault. Its strangers left 60 calls on a chain with room for one step a block, and healing had 290 slots. Given longer it took 334 blocks with 334 steps, so the
chain never idled. Sending less would have thinned every other seed. That one wait now lasts for as long as blocks have held nine tenths of the steps that they can.

**37666** came up in the smaller sweeps that followed: 53,000 seeds in all, as other work landed. Four more failures in those were checks that had fallen behind the product.
A producer was soft-locked on a branch that the others had left, and restarted. A checkpoint had moved the start of its log's replay past that branch's lower blocks, so it could
no longer show that the branch was dead, and never voted again. With three producers that stops finality. Replay now starts early enough for every block above the last final one.

## The four at `22c63b9`

Each was run again with every node's files, log and pool printed. Three are faults in the node, so no test was changed.

**22806 and 85302: the block is there, and nobody offers it.** A node jumps to a state only once it is shown that the chain goes on from its last final block N.
The peer answered from its log alone, and the archive gives others a table only once it is sealed (`talk::supply`). A block that has left the log for a whole
with no seal is served by neither. The waiting producers could add the signatures that the seal lacks, but survey only once they have caught up. Both seeds keep one block in the log.

| Seed | Waiting | Who has block N+1 | How it came about |
| --- | --- | --- | --- |
| 22806 | producers 0, 2 and 3 of 4, at block 1 | producer 1, in `whole-0` with `table-0` | 3 was paused and then stopped by a full disk. 0 and 2 were wiped before any seal was made, and came back as far as block 1 |
| 85302 | producers 0 and 1 of 6, at block 3 | producers 3, 4 and 5, in `whole-1` with `table-1` | 1 was restored from a copy, 0 was wiped, and 2 had jumped over the segment. Blocks are confirmed up to 657, and final up to 6 |

Nothing is lost, but the logged advice to start a node that has the block is no help, since it is running. A peer now reads the hash from
its own archive too, as its word is already enough, and both seeds pass. Only they test it, so it still needs a directed test.

**43008: final blocks 10 to 32 are lost, to more faults than history survives.** Two pieces of four restore a segment, and all four producers held theirs of block 10.
Producers 0 and 1 were wiped at 29.8 s and 30.0 s, and producer 2 at 33.6 s, when the first two still reported about 20 lacking segments each. That left producer 3's piece.
The docs count a disk as lost until it lacks none, but the simulator counts it as back once it votes. An old copy then put producer 2 at block 9, producer 1 came back as far,
and both wait for block 10, as they are meant to. The demand for progress is wrong here unless the simulator takes the operator's step. It should do so only after finding that no disk has the
block, or it would hide the two seeds above.

**21901: a follower's recovery feeds itself.** No transaction is stuck: all that was acknowledged is final, no call is open, and no block after 150 has a receipt.
After a state sync the follower sends about 80 old transactions (1.6 MB) again, and those with a used nonce go at 1/64 of a block. After 10 s of that it leaves its only upstream as starved.
It is back in 1.2 s, which with 100 ms blocks is past this seed's `sync_gap_blocks` of 4, so it syncs and reads them all back from its inbox. That came round nine times within the wait, with blocks
that held only repeats. Given five times as long, the pool emptied at about 250 s, after the twentieth departure was not followed by a sync. The wait is right to fail. The likely remedy is that a transaction
whose nonce is used does not count towards starving.

## What the sweep at `ceb9e9b` reached

| Reached | Seeds of 99,998 | Times | Seeds of 200 with 60 producers |
| --- | ---: | ---: | ---: |
| message delayed | 24,960 | 10,014,056 | 58 |
| message lost | 21,805 | 2,454,098 | 54 |
| message duplicated | 13,509 | 905,622 | 39 |
| thin or lossy line under a burst | 32,818 | 75,731 | 76 |
| throughput shown after thin lines | 20,356 | 20,356 | 44 |
| two-way partition | 31,604 | 71,952 | 64 |
| one-way partition | 31,688 | 71,188 | 82 |
| pause | 31,952 | 68,842 | 71 |
| slow machine | 31,584 | 69,899 | 63 |
| all clocks skewed | 33,183 | 76,637 | 75 |
| clock jump | 31,776 | 70,551 | 74 |
| process killed | 32,107 | 69,216 | 71 |
| power cut | 32,171 | 69,054 | 71 |
| power cut everywhere at once | 42,505 | 95,592 | 97 |
| power cut that lost or tore unsynced writes | 61,341 | 223,053 | 125 |
| node stopped by a failed write | 32,526 | 55,944 | 69 |
| recovery cut short by a failed write | 7,702 | 9,489 | 18 |
| node stopped by a full disk | 20,856 | 32,964 | 50 |
| empty disk | 31,123 | 65,984 | 62 |
| old disk of a follower or a suspect | 12,821 | 39,984 | 9 |
| producer restored from a copy | 22,779 | 95,198 | 39 |
| producer restored from a marked backup | 14,891 | 32,087 | 29 |
| a majority restored from copies | 15,204 | 31,541 | 23 |
| honest producer rolled back with no sign | 11,555 | 30,663 | 25 |
| one of three producers rolled back with no sign | 4,648 | 12,186 | 0 |
| copy restored across a split | 9,989 | 14,770 | 22 |
| rollback with no sign across a split | 13,424 | 25,723 | 23 |
| copy restored in a blackout | 5,934 | 7,350 | 12 |
| rollback with no sign in a blackout | 8,819 | 12,919 | 13 |
| damaged disk | 30,734 | 62,683 | 55 |
| node stopped by damage | 391 | 418 | 1 |
| twin started | 10,524 | 18,693 | 32 |
| lie: batch withheld | 6,786 | 66,595 | 49 |
| lie: vote withheld | 7,071 | 444,352 | 74 |
| lie: two blocks or votes in one round | 6,942 | 166,881 | 69 |
| lie: continuation omitted | 2,292 | 14,366 | 8 |
| lie: continuation repeated | 2,328 | 14,368 | 11 |
| lie: continuation forged | 2,397 | 14,794 | 14 |
| lie: false status or answer to a challenge | 7,174 | 351,362 | 70 |
| lie: bad chunk, block or batch served | 5,011 | 86,999 | 55 |
| double vote proven | 8,928 | 9,414 | 70 |
| state sync finished | 39,015 | 82,054 | 95 |
| old state recomputed from the log | 1,293 | 3,358 | 6 |
| state pruned | 76,226 | 495,242 | 169 |
| block read from behind the log | 58,656 | 1,381,437 | 161 |
| block that no node held restored from pieces | 6,474 | 19,846 | 16 |
| executed block dropped at a first step | 11,312 | 16,092 | 24 |
| executed block dropped at a middle step | 8,942 | 14,178 | 21 |
| executed block dropped at a landing | 14,217 | 20,494 | 30 |
| confirmed block undone at a first step | 2,114 | 2,478 | 8 |
| confirmed block undone at a middle step | 1,519 | 2,395 | 5 |
| confirmed block undone at a landing | 2,736 | 3,494 | 19 |
| stranger takes the places | 10,054 | 12,966 | 18 |
| stranger floods the lines | 10,357 | 13,344 | 22 |
| stranger sends junk to the treasury | 10,090 | 12,875 | 13 |
| top-up that outbids | 3,755 | 4,596 | 8 |
| stop by an authority | 3,832 | 4,664 | 11 |
| reservation | 9,996 | 12,865 | 17 |
| transaction acknowledged | 99,998 | 13,612,573 | 200 |
| final block | 99,998 | 2,280,928 | 200 |
| final step | 89,054 | 789,383 | 183 |
| computation landed | 85,785 | 289,487 | 180 |
| computation failed | 39,741 | 56,990 | 83 |
| treasury dividend paid | 5,683 | 11,149 | 9 |
| call parked | 62,339 | 1,753,587 | 132 |
| call waited for a place | 10,380 | 33,534 | 21 |
| open call cancelled | 5,225 | 5,766 | 14 |
| duplicate or nonce conflict in a block | 80,557 | 1,800,899 | 160 |

## The same for release 0.1.0

Seeds 0 to 99,999 and, with 60 producers, seeds 0 to 199 all pass. The slowest to heal takes 31 s of
virtual time, and 5 s with 60 producers. The 100,000 take five minutes on 20 cores of an AMD EPYC.

| Reached | Seeds of 100,000 | Times | Seeds of 200 with 60 producers |
| --- | ---: | ---: | ---: |
| message delayed | 29,731 | 10,512,358 | 57 |
| message lost | 26,015 | 2,618,455 | 59 |
| message duplicated | 16,854 | 942,827 | 33 |
| two-way partition | 36,520 | 100,130 | 81 |
| one-way partition | 36,121 | 97,062 | 72 |
| pause | 36,812 | 91,695 | 66 |
| slow machine | 36,572 | 95,157 | 71 |
| all clocks skewed | 38,025 | 105,533 | 87 |
| clock jump | 36,655 | 95,186 | 77 |
| process killed | 36,785 | 92,530 | 76 |
| power cut | 36,991 | 93,826 | 74 |
| power cut everywhere at once | 37,908 | 104,108 | 78 |
| power cut that lost or tore unsynced writes | 72,398 | 453,618 | 138 |
| node stopped by a failed write | 40,387 | 81,143 | 83 |
| recovery cut short by a failed write | 13,560 | 19,485 | 23 |
| node stopped by a full disk | 25,989 | 45,958 | 54 |
| empty disk | 36,125 | 88,482 | 65 |
| old disk | 14,807 | 47,135 | 10 |
| damaged disk | 36,201 | 82,733 | 76 |
| node stopped by damage | 775 | 849 | 0 |
| twin started | 12,492 | 23,512 | 29 |
| lie: batch withheld | 7,222 | 57,872 | 34 |
| lie: vote withheld | 7,743 | 473,933 | 73 |
| lie: two blocks or votes in one round | 7,398 | 151,708 | 74 |
| lie: continuation omitted | 2,710 | 17,027 | 17 |
| lie: continuation repeated | 2,734 | 17,042 | 15 |
| lie: continuation forged | 2,672 | 16,679 | 14 |
| lie: false status or answer to a challenge | 7,967 | 622,732 | 74 |
| lie: bad chunk, block or batch served | 4,414 | 28,169 | 47 |
| double vote proven | 8,109 | 8,668 | 77 |
| state sync finished | 39,811 | 83,266 | 87 |
| old state recomputed from the log | 639 | 1,677 | 1 |
| state pruned | 49,720 | 380,642 | 106 |
| executed block dropped at a first step | 16,397 | 28,022 | 41 |
| executed block dropped at a middle step | 10,563 | 18,850 | 30 |
| executed block dropped at a landing | 18,301 | 31,472 | 46 |
| confirmed block undone at a first step | 1,785 | 2,149 | 13 |
| confirmed block undone at a middle step | 1,158 | 1,773 | 11 |
| confirmed block undone at a landing | 2,183 | 2,719 | 13 |
| transaction acknowledged | 100,000 | 3,631,499 | 200 |
| final block | 100,000 | 2,147,902 | 200 |
| final step | 91,232 | 842,361 | 188 |
| computation landed | 88,038 | 311,063 | 182 |
| computation failed | 45,291 | 68,362 | 95 |
| treasury dividend paid | 5,780 | 11,429 | 13 |
| call parked | 64,809 | 281,473 | 129 |
| call waited for a place | 9,969 | 36,319 | 17 |
| open call cancelled | 7,855 | 8,756 | 19 |
| duplicate or nonce conflict in a block | 77,336 | 495,494 | 148 |

## The sweep at `993d9ee`

Seeds 0 to 149,999 passed, in about 280 minutes of processor time. So did seeds 0 to 199 with 60 producers.
The seeds [with changes of producers](handover.md#what-was-checked) and [with an emergency restart](emergency-restart.md) were run later, and in far smaller numbers.

In the directed run with 3 of 5 producers up for 5,000 blocks, a node's memory grew by about 260 bytes a block.

## Making a seed cheaper

The aim was to make the seeds with changes several times cheaper, without changing what any of them does. **That was missed: they became twice as cheap.**

The profile is flat. The nodes' passes take 30%, their jobs 24%, and the checkers about 7%. No function but the allocator's has over 5%, and that allocator was already mimalloc.
These seeds check no signature, and the interpreter takes 3%. The figures are processor seconds for seeds 3,000,000 to 3,000,099, in one run each, all at the same time on a machine with a load of 100.

| Build | Seconds | Shown to run the same seeds by |
| --- | ---: | --- |
| the tests' profile | 57.5 | |
| each address is derived once, and the committees are not cloned for each message | 54.1 | equal logs of every message for 12 seeds, and equal logs of the nodes for 100 |
| the same, after the [fixes for overload](overload.md#repeats-in-step) | 53.6 | |
| `crates/sim/build-sweep`: thin LTO, this processor's instructions and a guiding profile | 28.1 | the same checksum of all messages as the row above |

The parts of the last row were not measured alone. It keeps overflow checks and this project's debug assertions, and drops those of other projects' crates. It takes about ten minutes to build on a busy machine.
More would need fewer passes or fewer heartbeats, and that would change the runs.

## The sweep with changes

**Seeds 3,000,000 to 3,099,999 all passed.** They ran in 200 parts of 500, and took 0.38 processor seconds each on a busy machine. The build was of `6f22dab3` before its last rebase, which changed only `crates/http`.
It has [the fixes for the tail of recovery](overload.md#each-signature-once-and-payments-first-f933-to-f935). It lacks what came later, such as lingering for the finalize vote, the door's patience in a peak and the changes to state sync.

Every seed was held to the bound for recovery from overload. In the median part, the median seed took 27% of it, and the 99th percentile 49%. Sixteen seeds took over 60%, and the slowest, 3,022,803, took 73%. That one was not traced.

| Reached | Seeds of 100,000 | Times |
| --- | ---: | ---: |
| message delayed | 13,523 | 10,758,188 |
| message lost | 12,213 | 2,555,545 |
| message duplicated | 7,531 | 1,015,407 |
| request refused at the door | 99,529 | 5,886,887 |
| recovery from overload shown in time | 100,000 | 100,000 |
| two-way partition | 16,762 | 36,022 |
| one-way partition | 16,659 | 36,149 |
| pause | 16,539 | 35,195 |
| slow machine | 16,441 | 35,286 |
| all clocks skewed | 16,708 | 36,021 |
| process killed | 16,827 | 35,983 |
| power cut | 16,624 | 35,290 |
| power cut everywhere at once | 16,892 | 36,741 |
| power cut that lost or tore unsynced writes | 40,518 | 181,538 |
| node stopped by a failed write | 22,312 | 37,781 |
| recovery cut short by a failed write | 5,091 | 6,183 |
| twin started | 11,419 | 14,421 |
| lie: batch withheld | 13,717 | 662,773 |
| lie: vote withheld | 4,696 | 983,402 |
| lie: two blocks or votes in one round | 4,662 | 477,495 |
| lie: continuation omitted | 2,540 | 25,337 |
| lie: continuation repeated | 2,491 | 25,073 |
| lie: continuation forged | 2,569 | 25,549 |
| lie: false status or answer to a challenge | 3,912 | 440,813 |
| lie: bad chunk, block or batch served | 11,778 | 715,890 |
| double vote proven | 9,638 | 9,638 |
| state sync finished | 49,798 | 88,559 |
| old state recomputed from the log | 1,518 | 7,829 |
| state pruned | 100,000 | 422,639 |
| block read from behind the log | 65,982 | 8,623,408 |
| block that no node held restored from pieces | 11,503 | 140,817 |
| executed block dropped at a first step | 10,237 | 14,360 |
| executed block dropped at a middle step | 9,184 | 14,762 |
| executed block dropped at a landing | 13,871 | 20,260 |
| confirmed block undone at a first step | 5,695 | 13,367 |
| confirmed block undone at a middle step | 3,874 | 14,929 |
| confirmed block undone at a landing | 7,032 | 17,978 |
| producer added | 75,022 | 197,765 |
| producer removed | 72,765 | 226,906 |
| parameters or steward changed | 71,118 | 311,418 |
| handover with a computation live | 65,002 | 230,583 |
| rival changes decided in confirmed blocks | 6,615 | 133,664 |
| bare majority goes on in a handover | 29,837 | 48,210 |
| disk wiped in a handover | 17,164 | 17,164 |
| handover beside a liar | 14,796 | 95,678 |
| wipe that stopped the chain until operators trusted their disks | 4 | 4 |
| node slept through two changes | 18,761 | 18,761 |
| message passed over for its epoch or its seats | 76,366 | 1,217,096 |
| stranger takes the places | 5,215 | 6,245 |
| stranger floods the lines | 5,106 | 6,147 |
| stranger sends junk to the treasury | 5,138 | 6,091 |
| top-up that outbids | 1,727 | 1,886 |
| stop by an authority | 1,734 | 1,888 |
| reservation | 5,125 | 6,092 |
| transaction acknowledged | 100,000 | 27,640,106 |
| final block | 100,000 | 8,819,444 |
| final step | 94,066 | 2,058,044 |
| computation landed | 93,608 | 779,177 |
| computation failed | 71,674 | 155,344 |
| call parked | 82,467 | 970,791 |
| call waited for a place | 15,030 | 61,700 |
| open call cancelled | 13,097 | 15,823 |
| duplicate or nonce conflict in a block | 92,751 | 1,608,208 |
| large loser of a nonce paid | 1,993 | 2,032 |

## The sweep again, with lingering

The same 100,000 seeds passed again at `c8c395c1`, which has lingering, the door's patience, the new state sync and the fix of F936. The slowest was again 3,022,803, with 73% of the bound for recovery.
Rival changes were reached in 6,582 seeds, a bare majority in 29,761, a liar in 14,822, a wiped disk in 17,135, and a node that slept through two changes in 18,776. Those counts include eight further seeds.

Seeds 0 to 47,999 passed too. **Seed 38,409 took 97% of the bound**, and was not traced. The next slowest took 58%. The two sweeps took under a quarter of an hour on 96 cores.

On that consensus code, the simulator's 22 planted bugs were caught, and the test of 3,000 nodes passed.
