# Fewer syncs and packets at short slots

Unless it says otherwise, a figure is from `cargo run -p marrowgate-sim --example wait`: 60 replicas on ordinary links at three sites, and 2,000 transactions a second through one of them for 12 s of virtual time.
It has no client and no computations. A packet costs no processor time there, a disk has no budget, and a lost packet costs a round trip and never a time-out. So it is hopeful, and shows only gains in trips and bytes.
Each figure is one run. [wait-on-machines.md](wait-on-machines.md) has the later runs on separate machines.

## What each change gained

| p50; p99 in ms, at 300 ms blocks | Entry at the middle site | At the second | At the far site | At the middle, 19 silent |
| --- | --- | --- | --- | --- |
| before | 382; 536 | 392; 548 | 406; 620 | 492; 682 |
| abridged proposals | 372; 528 | 386; 538 | 398; 608 | 484; 666 |
| and syncs 10 ms apart, which is the product | 374; 528 | 386; 540 | 400; 610 | not run |
| the product, with pieces within a site (not kept) | 374; 528 | not run | 394; 552 | 484; 664 |
| the product, with the last batch 40 ms before the slot and not 70 (not kept) | 366; 610 | 398; 606 | 456; 656 | not run |

At 200 ms blocks abridging took 326; 438 to 318; 428 at the middle site, and 348; 468 to 342; 460 at the far one.

## Admission's syncs

On 60 machines an entry node took 80 ms to save a vote, where others took 5. A sync there costs 8 to 10 of the disk's 3,000 operations a second. Admission rested for twice its last sync's time, but such a disk
is quick until its budget is spent. With jobs of up to 1 ms and 2,000 lone requests a second, a simulated node made 456 syncs a second, which would be more than the whole budget. Overlapping admissions now begin 10 ms apart,
so they make at most 100. That costs the wait up to 2 ms, as above. That the budget caused those 80 ms is still a guess.

A vote can still wait behind the one sync that has begun. Holding admission back while a vote is being saved would not prevent that, so it was not built.
Writing into space that is already allocated should make each sync much cheaper, and was not tried.

At 4,000 lone requests a second, a real lone producer used 0.37 to 0.46 cores of a busy machine, over loopback: half in the API, 15% in checking signatures and 12% in the inbox.
That leaves it more than a core, so nothing was changed.

## Abridged proposals

A proposal among 60 carries a certificate of 2.7 kB, and sometimes another of 2 kB. Its receivers have just had those signatures as votes. Without them a block's proposals fell from 179 packets and 178 kB to 59 packets and 13 kB,
and no receiver had to ask for the whole. The receiver builds certificates from the votes that it has checked, and consensus gets only a whole proposal, so no voting rule changed.
With 32 producers, where proposals are long enough to be abridged, seeds 0 to 39 of the simulator pass.

A step of a computation takes 113 bytes of a block. So with 25 steps a proposal is still three packets, where it was five or more. Each voter works those steps out anyway, and leaving them out too is the next thing to try.

## Pieces within a site

The guess was that this would save a trip and two thirds of the packets. It saved neither. Half of the pieces already come by one far trip, through relays at the author's site or the receiver's. And the pieces grow as they
get fewer, so their packets fell only from about 9,000 a block to 8,100, and their bytes from 10.8 to 8.3 MB. The entry node, which is the limit on real machines, sent 15.9 Mbit/s in place of 8.2.
It did take 58 ms off the p99 at the far site, and no batch had to be fetched. By arithmetic the messages fall to a third, which may matter more on real machines than packets do.

To be safe it needs the author's signature on each cutting. Sites need not be named: each producer could ask its 20 nearest, by the round trips of pulses, to pass their pieces on to it.
The trial is in `experiments/near-pieces`.

## A batch named on its first piece

It was not built. A leader that has only a piece knows neither the batch's weight nor which cancels must go with it, and [naming what voters had not checked](bugs/leader-names-unchecked-batches.md) has lost rounds before.
Its gain would be a later last batch. Sealing later without it raised the p99 by 46 to 82 ms.

## Votes checked together

A signature costs 16 µs alone and about 9 in a group of 20. Waiting for a group would cost each of three phases a millisecond or two, to save about one in a block. So the trial groups only the votes that are ready at the same moment.
These are 30 real idle producers at 300 ms blocks, over loopback on a busy machine, in turn:

| µs of processor time for a vote, three runs | The thread for votes, which also writes and reads them | The whole node |
| --- | --- | --- |
| each alone | 126, 133, 123 | 252, 276, 247 |
| together | 119, 120, 115 | 252, 257, 244 |

It gains about 7% of that thread, and the whole node's ranges overlap. Real links spread the votes out more, so groups would probably be smaller there. The target of 45 µs needs another transport.
It is in `experiments/votes-together`, and is worth trying again with datagrams, where one call reads many votes.
