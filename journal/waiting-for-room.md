# Waiting for room

## The problem

On [the large day](large-day-with-streaming.md) an overload kept itself going. Nodes refused 15 million times for under 3 million payments, and those requests took about half a core of each producer, with the kernel's part (R).
An overloaded chain should carry what its cores can, and recover when the cause ends.

Figures are measured unless marked (R) for reasoned. They are of the build for tests, on 12 cores of a very busy virtual machine, with `scenarios/quick` and changed scenarios. No answer was wrong.
A *slowed* producer is stopped for a part of every 40 ms, as if its host withheld that time. No state here had over 400,000 members.

## Part of the collapse was the bench's

Eight slowed producers were offered 8,000 a second by members on 16,000 connections. The rate fell to 260 a second while the nodes used under half of their time, and the bench's own timers were 12 s late. An earlier run fell to 690.

Once all connections were in use, a member waited for one *inside* the client's time-outs. They then took their node for silent, sent a copy to another, and dropped requests half-way, each of which cost a new connection.
A member now waits for a *seat* before their clock starts. That time still counts in their wait. With 5,000 a second on offer, the bench was then 5 ms late.

This makes the bench gentler, too. No more members press on the nodes than it has seats, where a real crowd has no such bound.

## Payments wait at the node

A lone payment that is held until it is final, and finds no room, waits for it at the node. The first 256 of the queue try again whenever a block has made room. No client changes.

Two producers whose blocks hold 1,140 transfers a second were offered 2,300 for 20 s. The three rows ran side by side, once.

| | Refusals | p99, s | A node's cores |
| --- | ---: | ---: | ---: |
| before | 137,000 | 37.2 | 0.354 |
| the bench's seats | 115,000 | 38.5 | 0.344 |
| and payments wait at the node | 54,000 | 25.3 | 0.305 |

All three filled every block. The p99 falls because those who have waited longest now go first, and the p50 rises from 8.5 to 10.0 s.
The last 3 s of a hold are kept for the block, so a client's first try is still refused at once. That is most of the refusals that are left (R).
So a backlog of a few seconds gains nothing: eight slowed producers with such a backlog refused 46,000 times without the queue, and 48,000 with it. Those two runs failed the bench, because their small blocks parked calls.

## A streamed block may take more of its slot

Capacity held a block's whole run to 45% of a slot, though no vote waits for its parts. Five slowed producers therefore refused load while their blocks were on time, and ran for half of each slot.
Parts now count like waits for a core. The whole may take 70%, and what follows the proposal still 45%.

Producers of 2 cores had a quarter of their time, and were offered the large day's mix in lists, at about twice what they could carry.

| | Before | Now |
| --- | --- | --- |
| two producers, side by side, twice: final a second | 7,620; 7,340 | 9,450; 9,400 |
| their p99, s | 31.6; 34.2 | 23.9; 25.4 |
| five producers, one run each: final a second | 6,550 | 7,370 |

The runs on the right also had [the patch for calls](#wrong-guesses). It gains nothing where a block waits for a core for over a third of its time, since 70% was allowed there already (R). That was so on the 60 machines.

## Extensions wait for a needed producer

On 60 machines, while 19 producers were cut off, capacity fell from 6 million units to 1 while folding rose to 600,000 credits a block.
The [plan](one-budget-for-long-work.md) is at least a quarter of the median room, so that a minority cannot stop long work. That floor also held when finality needed that minority (R).

In the simulator, a needed producer with a twelfth of the others' speed fell behind without limit: 28 blocks in 40 slots. The floor now lapses while the final quorum is three blocks behind.
That producer then caught up after 25 slots, and extensions began again. It still swings, by up to 20 blocks, since it reports room as soon as it has caught up. This has not run on separate machines.

## Wrong guesses

- **That a full node wastes its time on calls,** which pass the door and are refused only after their signatures have been checked. [Refusing them at the door](../experiments/calls-at-the-door) left clients' checks at 18 µs for each final transaction, against 19.
  Most checks in vain are probably of the lists that rush in while the door is open.
- **That full blocks show when to stop extensions.** Under a steady overload only every second block counted as full, so the plan went from 0 to 6 and back.
- **That refusals could be made much cheaper.** The profile of the threads for requests is flat. The allocator has a tenth, the kernel a quarter, and no other function 3%.

## Not built

| Option | Why not |
| --- | --- |
| A time to retry that grows with the backlog | A million senders would have to be told minutes, and clients give up after 30 s |
| Parts for a block that is late | Its time is not known until it is proposed, so a part would have to name one. The thread that runs blocks was already busy for four fifths of the time, so little is left to gain (R) |
| Other priorities | [They were tried](precedence.md), and only move time between threads that all have needed work once the refusals are fewer (R) |

Late blocks therefore still do not run in parts. On 60 machines that lasted as long as the released calls did, and for a while after the cut had healed.
