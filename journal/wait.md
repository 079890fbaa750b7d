# The wait: time-outs that follow the network, and what limits a short slot

Figures from machines are of 60 two-core producers on ordinary links with CUBIC, one run each. The machines' tunnels take up to a
core of a busy producer, at a higher priority than the node. The changes below were not timed one by one on machines.

## The roofline

A transaction waits for admission (a check and a sync), for its batch to spread (two trips when coded), for the next slot, and then
for four trips: the proposal and three phases of votes. The three sites are 20, 30 and 45 ms apart one way, and a final quorum
needs all three, so those trips are about 140 ms. `wait_stage_seconds` gives, with 2,000 transactions a second at 200 ms blocks:

| Mean, ms | proposal | batches | execution | vote sync | prepare | confirm | finalize | commit | all |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| at the middle site | 24 | 0 | 6 | 5 | 34 | 51 | 41 | 5 | 166 |
| at the far site | 46 | 0 | 3 | 2 | 34 | 42 | 58 | 2 | 187 |

So consensus is within about 40 ms of its trips. Senders saw a p50 of 431 ms and a p99 of 737 through one producer, so at the p99
about 350 ms lie before the slot's own wait, in admission and spreading. No metric splits those yet.

## Decisions

**Two time-outs, not one.** A fixed 150 ms was too short for a phase that met one lost packet, and one round in six failed at 250 ms
blocks. But only the wait for a proposal is what a dead leader costs. That one stays short and follows the last 32 rounds, and
the phases after it get 500 ms or more. At 200 ms blocks, 240 blocks then took 241 rounds.

The first version gave a block's missing batches the long time-out too, and a leader who withheld them cost a slot where it had cost
none. Shortening that wait alone changed nothing: the two producers that held the batches still waited for votes, and their asks were
needed. So a producer also gives up once too many others have asked without voting.

**Skip a leader before its slot.** A closed link marks a producer silent at once. One that has not voted on the last block is passed
over, and so is one whose round has failed, for 2 to 16 turns. A producer benches only for a round that *failed*, and not for its own
time-out: by arithmetic 0.5% loss makes a proposal of five packets late for one producer in 40, and each would name healthy leaders slow.

**Four syncs in a row, not five.** A prepare vote no longer waits for the block to be synced. Only a confirm vote locks anyone on a
block, and a leader already gives up on a prepared block that nobody holds. The prepare vote's own sync could go too, by saving
a round ahead that it may be cast. That is 2 to 5 ms here, for a round skipped after every restart, and was not built.

**Votes go twice when nobody can be spared,** on the lane for catching up. In a model of the links that took the p99 from the slot to
final, with 19 producers silent, from 730 ms to 290. The product was not timed with it.

**Not built:** rounds that overlap, or an anchor from prepare votes. With 499 live computations the processor limits the slot long
before the trips do.

## The fast profile under dividend day

P4 makes 25 of the 499 computations step in every block, however short the slot.

| Run, at 200 ms blocks | Steps of a block, ms | Outcome |
| --- | --- | --- |
| through one producer; `block_units` 100,000, steps not bounded in time | 100 to 300, by machine | five producers fell behind, the one that took the load by 100 s |
| through one producer; steps bounded, no extension for an untipped step | 57 to 92 | that producer still fell behind, and did so at 300 ms blocks too |
| through all 60; the same code | 80 to 120 | p50 665 ms, p99 65 s; the payout 53 blocks and 25 s; 1,207 rounds for 1,120 blocks |

The producer that takes all the load had under one core left beside its tunnel. Once it was late, the client opened 16,000
connections, and answering them took as much time as executing blocks. A client now limits its requests.

The third run's worst waits began in its first 10 s, and 11,226 short calls were parked in the members' rush, which the bench counts
as violations. One producer alone shows the same start: the first endless computation takes three quarters of each block's effort,
and the other 498 starts and all short calls share the rest. So a step that neither tips nor is reserved now gets an eighth in a busy block.
On one producer of a busy machine, with a smaller register, that took the worst 10 s from 8.2 s to 4.5, in one run each. It was not
run on the 60 machines. Short calls still wait behind the starts.

The whole scenario with 4 producers on that busy machine, for 100 s, gave a p50 of 185 ms, a p99 of 396, a worst 10 s of 4.9 s at the
start, and a payout of 15 blocks. It still ends in failure: 48 short calls were parked in the rush, and the bench counts each as a
violation. Giving a tipped step half of a busy block's effort in place of three quarters left 51, so that was not kept.

The wrong guess was that the time-outs were what kept short slots from working. They were for plain load. For the whole day it is
the cost of a step, and running a block's 25 steps side by side is the next thing to try.
