# Consensus: two quorums, and pacing that costs nothing while all is well

## The problem

Computations must advance with 31 of 60 producers connected, and finality must survive liars, which
takes 41. So there are three votes a round and two locks (docs/internals/consensus.md). The five voting rules
had passed a search of an abstract model in an earlier trial. Pacing had only been reviewed on paper.

Times below are virtual, from `crates/consensus/tests/committee`: links of 1 to 20 ms, syncs of 1 to
6 ms, 5 ms to execute a block, and no cost for signatures, unless stated. Each "without" figure is
the same test with that one mechanism removed in a scratch copy.

## Decisions

**The machine looks at the caller's blocks, instead of being told about them.** Every poll decides
from the present state through two questions: how far is this block, and does it descend from that
one? With events ("validated", "fetched") both sides would track the same facts, and every order of
arrival would be its own case. The machine keeps no chain, so its size was flat between block 100
and block 5,100 without finality.

**A voter may use its own hard lock as the anchor.** Taken literally, rule 2 fails when blocks follow
each other closely. The next leader proposes on 31 confirms, naming the old anchor. The voters then
see 41 confirms, move their hard lock, and refuse the proposal. With 20 producers and 20 ms slots:

| | Blocks in 10 s | Rounds used |
| --- | --- | --- |
| only the proposal's anchor counts | 46 | 92 |
| the hard lock counts if the block descends from it | 239 | 239 |

It allows no new vote, since a leader could have named that anchor. It also lets a producer confirm
a block whose proposal it missed.

**Silence is found by roll call, not by heartbeat.** Three beats in each time-out would be 42,480
messages a slot among 60 producers, beside the 10,679 that a healthy slot takes now. But every live
producer votes or repeats its status within a time-out of a round's start anyway, so whoever did not
is marked silent, and one ask skips them all. With 29 of 60 killed and links of 20 to 46 ms, the
longest gap over 24 runs was 2.64 s. Without the roll call the first run had 11.9 s.

**Asks are signed, and name the round that they leave.** If they were only counted, 19 liars could
carry 12 honest producers forward and leave 29 behind, with no majority in either round. Signed asks
make a proof that anyone can pass on. Naming the round makes old asks expire.

**An ask carries the rounds of the sender's locks, not their certificates.** Two certificates from
each of 59 producers would be over 4,000 signatures to check at every time-out. Whoever is behind
pulls the proof from one producer, and a leader who is behind waits a third of a time-out for it.
This was decided by that arithmetic; the other design was not built.

**Each failure in a row skips more leaders.** Liars who answer but never propose are not silent, and
growing time-outs make a run of them costly. With 19 neighbours doing so, over 60 slots:

| | Final blocks | Longest gap |
| --- | --- | --- |
| one leader at a time | 34 | 52 s |
| 1, 2, 3, ... leaders at a time | 57 | 9.1 s |

Liars who ask for the very next round can undo this, since an entry opens the lowest round that its
majority allows. That cost 114 s until [failures were counted by the leaders passed](bugs/neighbouring-liars-and-twins.md).

**The wait for finality is needed.** With 6 of 10 producers fast, 4 taking 500 ms a block and 200 ms
slots, nothing more became final in two minutes without it. With it the longest gap was 10 s. The
price is that the whole chain slows to about the slow producers' pace.

## The model check

It runs the real machine. The adversary makes every certificate that the honest signatures so far
and the liars' allow, and chooses deliveries, time-outs and restarts.

The first version searched every combination of producer states. With 3 producers and 2 rounds it
had found 1.5 million states after 15 s and was still growing, though there were under 7,000 states
of single producers. Producers affect each other only through what they sign, so the search now
keeps, for each set of signed messages (a *stage*), the set of states that each producer can be in.
The same bounds then take 33,084 stages. stateright has no such merging, so the search is our own.

| Producers (final quorum) | Liars | Rounds with blocks | Asks | Restarts | Stages |
| --- | --- | --- | --- | --- | --- |
| 3 (2) | 0 | 1, 2 | real | | 33,084 |
| 3 (3) | 1 | 1, 4 | forged | | 8,097 |
| 4 (3) | 1 | 1, 2 | forged | | 27,630 |
| 3 (2) | 0 | 1, 2 | forged | good disk | 35,615 |
| 3 (2) | 0 | 3 | real | empty disk | 911 |
| 3 (2), larger | 0 | 1, 2, 3 | forged | | 378,958 |
| 3 (3), larger | 0 | 1, 2 | forged | old disk | 26,095 |
| 3 (2), larger | 0 | 3 | real | good, then empty | 6,343 |

Later searches, for [old disks](old-disks.md):

| Producers (final quorum) | Rounds with blocks | Restarts | Stages |
| --- | --- | --- | --- |
| 2 (2) | 1, 2 | old disk | 390 |
| 4 (3), larger | 1 | old disk | 4,051 |
| 3 (2) | 3 | a copy | 906 |
| 3 (2), larger | 3 | two copies | 4,379 |
| 3 (2), larger | 3 | old disk, which goes on to become sure | 2,946 |
| 3 (2), larger, up to 18 signatures | 1, 2 | old disk of one chosen producer, from each moment of round 1 | about 12,000 each |

Without that limit, two rounds with an old disk had not ended after 30 minutes and 11 GB.

None has a counterexample. "Forged" lets the adversary open any round, which covers any pacing.
Five producers with two lying leaders had not ended after three minutes, and is not among the tests.

| Planted by `plant.sh` | Caught by |
| --- | --- |
| no soft lock | model: conflicting confirmed blocks after 7 steps |
| no hard lock | model: conflicting final blocks after 8 steps |
| an empty disk votes at once | model: a double vote after 5 steps |
| the soft lock is not saved | model: conflicting confirmed blocks after 6 steps |
| asks are not remembered | model: a producer takes its own old vote for a twin's |
| no floor after recovery | seeded faults: a vote out of order |
| a copy votes at once; a copy is a witness | model: a double vote after 5 steps; a producer takes its old vote for a twin's |
| of three: any confirmed block is an anchor; an unsure producer backs; nobody is ever unsure; one answer from each makes sure | model: conflicting final blocks after 12 steps, each |
| a vote leaves before its sync | virtual-time restart test |
| witnesses' locks are ignored; no exception for a conflicting soft lock | tests of one producer |

The hard lock needs a final quorum above the majority to matter, which is why one search uses 3 of 3.

What the search leaves out: progress; blocks that a producer has heard of but does not hold;
deliveries that make a producer sign nothing (assumed to be as good later); the choice of signers in
a certificate; and time-outs that lead to no round with a block.
