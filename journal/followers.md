# The follower tree

Thousands of followers must serve a final block within a second of the producers, cost the producers almost nothing, and get over the
loss of a fifth of their number within three slots. Real processes below ran on one 32-core AMD EPYC that other work kept at a load
average of 60 to 300, in the optimised development profile. Bytes and processor time can be trusted. Lags mostly measure that machine.

## A tree or gossip

`experiments/gossipsub` runs libp2p gossipsub 0.50 over TCP and TLS with its default mesh, no message signatures, no flood publishing and
free discovery. Both had 4 producers, 100 followers and 2,000 transfers a second, and had every fifth follower stopped with its links
left open. Three runs of each, by turns:

| | Tree | Gossipsub |
| --- | --- | --- |
| a follower sends, mean, kB/s | 332, 381, 327 | 1,774, 1,670, 1,606 |
| the busiest follower sends | 2,993, 5,077, 2,965 | 2,650, 2,683, 2,720 |
| a producer sends | 925, 886, 934 | 2,175, 2,297, 2,006 |
| a follower's cores for passing messages on | 0.011, 0.010, 0.011 | 0.036, 0.031, 0.027 |
| a follower's cores in all | 0.030, 0.030, 0.026 | |
| lag before the loss, p50 / p99, ms | 300 / 1,352, 943 / 3,856, 109 / 211 | 32 / 115, 19 / 234, 14 / 83 |
| the machine's load average at the end | 190, 243, 115 | not noted, 99, 58 |
| the loss | the last is current 2.2, 3.5 and 2.6 s after the block before it | no block is late |

The tree's cores for passing messages on are its three link pools and the replica's thread, certificate checks included. Its bytes are
counted before TLS, and gossip's after. The lags are not alike: the tree's ends when the bench hears of a block that the follower has
checked, run, logged and indexed, and gossip's when the bytes are there.

Gossip is better at losses, which it does not notice, and it spreads the load evenly. It pays with five copies of every byte and nearly
three times the processor time, as much as everything else that a follower does. Scaled to 50,000 transfers a second, that is 40 MB/s from
every follower, against 8 from the tree's average one and 75 from its busiest. The tree stays: a loss is rare and costs about a slot,
and the bytes are paid always. Sending blocks by the tree and only their names by gossip was not tried.

## What 3,000 nodes showed

The example `tree`, now in `crates/sim`, runs 60 producers and 2,940 followers in virtual time, all starting at once from four seeds. The
random walk needed no change: it fills the levels with 120, 960 and 1,860, which is the best possible, and takes a fourth when dials are slow.

**Spares that shared the upstream's fate.** An upstream's answer named the followers that it fed, so a node's two spares were likely to be
its siblings, and all were cut off together. They then had to dial, and a dial under way also kept them from a spare that had recovered.
So it got four spares, none below the upstream; a fit spare overtakes any dial; a late dial is used; and a lost spare is replaced
only after 6 to 12 s. These were changed together, so their shares are not known.

| A dial takes | | Last to join | A fifth lost: p99, last | Dials meanwhile |
| --- | --- | --- | --- | --- |
| 40 ms | before | 2.0 s | 2.2 s, 5.4 s | 2,839 |
| | after | 2.4 s | 1.5 s, 1.8 s | 28 |
| up to 2 s, seed 1 | before | 29.8 s | 3.8 s, 13.3 s | 4,760 |
| | after | 15.2 s | 1.5 s, 1.8 s | 10 |
| up to 2 s, seed 2 | before | 23.8 s | 4.0 s, 10.3 s | 4,761 |
| | after | 17.8 s | 1.6 s, 5.4 s | 36 |

Of the 1.5 s, all but a few trips is the wait for three missed heartbeats. Nothing makes the tree shallower again: after one loss a few
followers are seven links deep.

**A siege of the producers.** A producer without a majority refuses everybody and names other producers, and a follower paused only after
16 refusals. In the simulator 20 followers asked 7,517 times in 10 s, each time over three new TLS connections on a real network. They
now back off while they meet no node that has blocks, and ask 130 times. The price is up to 4 s more to rejoin for one without a spare.

This came to light when 60 producers with 210 followers stalled for up to 50 s on the shared machine. The siege was the first guess, and
it was not the cause: the stalls stayed when it was gone. A producer's vote thread had run for 3.9 s and waited 58 s for a core. The same
network, idle and at a load average of 90, made every slot. Sixty producers with followers under load have not run well on one machine.

**The feed's priority.** Followers that dial in are served at a low priority, which protects a producer's votes. A follower has no votes,
so it now feeds at the chain's priority. That is by reasoning: the machine was too noisy to show a difference.

## Slow dials, and followers with no spare

On some networks the first packet to a new peer takes seconds. With dials of up to 5 s and a limit of 3 s, the last of 2,940 joined after
86 s: a dial that was given up was followed by one to another node, which was no nearer. With a limit of 10 s it takes 26 to 35 s.

The last to recover from a loss were not the unlucky, as I had assumed when I went from four spares to five. That made no difference that
three runs could show. It stays for the arithmetic: with four, 0.7 orphans are expected to lose all of theirs in each loss. Listing the
stragglers showed followers that had one spare or none. There were five ways to end up so, or to be slow without one:

- Half of a producer's referrals were other producers, which are always full, and the search went round among them until it had backed
  off to 30 s. For a spare a producer now names one other, and a follower none.
- After a minute, 2 to 5 of 2,940 still had no spare. With fewer than two the search now pauses for 1 s at most, for 64 attempts.
- A follower whose only seed was its upstream searched from that seed alone, and so never found any. If the seed was a leaf it had
  named nobody, and the follower died with it. A node that grants a place now names its own upstream and spares.
- While four producers restarted in turn, each lost spare put the search off by another 6 to 12 s. A real follower stood still for 8 s.
- Searches for a spare that failed counted as signs of a stopped chain, and slowed the search for an upstream.

| The last is current after a fifth are lost | Dials of up to 2 s | Up to 5 s |
| --- | --- | --- |
| four spares | 2.3, 1.7 s | 7.9 s |
| five spares | 3.2, 3.1 s | 7.6 s |
| five, and the quicker search | 2.3, 2.1, 1.8, 1.7 s | 3.0, 4.1 s |

## Floods from below

A follower with a place could send anything at any rate. Its upstream checked the signatures on the thread that feeds its other followers,
and passed all of it up. The difficulty is that an honest branch may carry the whole network's load, so no rate tells the two apart.
Only the last of these options was built.

| Option | Why not, or why |
| --- | --- |
| a fixed rate for each link | it must allow full blocks, so a flood at that rate still reaches the producer, through every node between |
| a rate earned by the weight of recent blocks | a relay that passes on a flood at its limit leaves its honest followers to share the losses above it |
| acknowledged windows | no losses, but honest transactions queue behind junk, and a small window caps a distant branch |
| dropping a follower whose transactions are wasted | it returns with a new key, and clients that send to two nodes make honest relays look wasteful |
| every node admits what is forwarded, as a producer does | what goes on is new and will pay a fee, so it is load like any other. The code was there already |

Admission comes after the signature check, so reading is paced as well, and the checks have a thread of their own. The pace also replaced
the 64 MiB that strangers shared for large messages, which are now not read at all. A relay keeps what it forwards for two blocks, one
fewer than the sender waits, or it would take the next attempt for a repeat.

| Real nodes, one run each | Before | After |
| --- | --- | --- |
| of about 60 MB of unpayable transfers that a follower read, it relayed | 30 MB | 0.28 MB |
| 30,000 transfers a second through one leaf and its relay: p50, p99 (load average about 50) | 1,527, 2,589 ms | 1,716, 2,836 ms |
| the relay's processor time for those 600,600 | 9.0 s | 10.7 s |
| an empty follower then replays 112 MB, or fetches the state | 1.7 s, 0.4 s | 1.7 s, 0.3 s |

Two things went wrong on the way. A relay forgot only while its outbox was empty, which a busy one's seldom is, so what was lost above it
stayed lost. And a closed link kept its pace while it lingered: 300 attackers that were dropped and came back had 2,267 MB read in one
test, and 257 MB once it fell to a stranger's and they asked for a place less often.

## One rule for an upstream that keeps a follower waiting

Replies and transactions each had a rule, in different modules. They are one now, but with two clocks. With one clock an upstream could
keep transactions back for ever by answering a request late now and then. Using the replies' clock only while the node is not ready would
have let withheld batches go unpunished until it was 8 blocks behind.

With one place on each producer, the place that a follower has just left is often the only free one at the top. In one seed of 100,000 a
follower went back to the same producer six times, and healing took 71 s. It now passes that node over for four heartbeats.

## What a follower costs

Four followers pinned to one core, which other programs also used, kept up with 2,000 transactions a second and a payout to 400,000 at
100,000 units a block. In two runs each took 0.10 to 0.14 cores and at most 429 MB, the lag's p99 was 422 and 922 ms, and none stopped
being ready while the members were loaded in blocks of 1 and 2 million units. In a profile 60% of their time was the API and the inbox,
since each took an eighth of all requests, and 21% was running blocks. So the plan to slim followers down was dropped.

## What followers cost a producer

With all load sent to four producers that fed two followers each, they took 0.15, 0.16 and 0.16 cores alone, and 0.15, 0.17 and 0.17 with
24 followers. Each sent 256 kB/s alone and 937 with them: a feed is nearly free in processor time, but not in bytes. The reason is that a
producer sends so little otherwise. Its own batches to all the others come to one copy of all batches, and so does every feed.

The simulator counted bytes for 60 producers and 300 followers, at 2,000 transfers a second sent to all nodes by turns. The designs differ
only in the producers' `max_followers`: 120, 8, or 0 on all but six.

| Producers feed | A producer sends, mean, kB/s | The busiest |
| --- | --- | --- |
| nobody | 357 | 446 |
| two followers each | 1,036 | 1,361 |
| one each | 696 | 966 |
| one each, but only six of them do | 389 | 3,566 |

The last is within 10% on average and useless: most transactions then enter through six producers, who send them to all the others. One
each was kept. It puts 2% of 2,940 followers on a fourth level, and recovery took 1.7 to 1.9 s against 1.7 to 1.8. Ten real producers sent
644 kB/s each against 848 to 948, and the lag's p99 was 55 to 103 ms against 80 to 112, in three runs each.

So bytes still double. To stay within 10%, each producer could send only its own batches, to at most five followers that gather from all
60. That was not built. Those few would be strangers through whom every other follower's blocks pass, and the tree would be a level deeper.

## Joining before the first checkpoint

An empty follower that joined a chain of under 64 blocks took 11 s to replay the loading of 400,000 members. Earlier checkpoints would
not cure that: at any age a joiner replays up to 63 blocks after the last one. Checkpoints would have to follow the work that blocks take
as well as their bytes, which costs every node under load. It was left.

## On separate machines

[runs-of-the-first-release.md](runs-of-the-first-release.md#followers) has the figures. Three things went otherwise than planned.

**A smaller budget made the set-up ten minutes long.** The scenario lowered `ordinary_units` to a million, so that followers who share a core would keep up while
the members were loaded. Once effort followed from that parameter, a block held 273 import calls. The first rehearsal was stopped, and the default is used now.

**Ten followers cannot share one core through a bulk import.** In the rehearsal with 960 nodes, 20,000 import calls arrived at once, and the three followers that were sampled fell 11 to 16 s
behind. Many left upstreams that were no slower than the rest, and some stopped being ready. All were back within a minute, unaided. Under
the ordinary load the same machines had a lag of 1.1 s at p99. Ten to 2 cores had 0.7 s, and four to one core 0.4 s, so the lag seems to follow the sharing more than the depth.

**The large run was cut down.** Of 1,000 machines 770 came up, and that took 20 minutes, which left under 7 of the time that could be paid for. The choice was all 3,000 nodes
for 70 s with 40,000 members, or nothing. So the tree was tried at full size, but not with the full state, and the run with no followers, made just before, is not its twin.

The guess was that 2,940 followers starting at once would be the trouble. They were all ready, and the members loaded, in about 35 s. What missed was the tail of the recovery:
99% of the survivors were current 3.0 s after the last block before the loss, and the last after 7.3 s. That follower's log was not kept. In virtual time the last takes up to 4.1 s when
dials take up to 5 s, and on those machines a first packet to a new peer can take seconds. So a follower that lost its upstream and its spares together is the likely cause, but it was not shown.

## One back-off, and the first rule for an upstream that stalls

Following had two counts of failures and four rules for pauses, spread over the replica's own methods. The second count existed because a full node's refusal is no sign of trouble, and a node without blocks is. Now meeting a
node with blocks clears the one count, and the length of a walk belongs to the list of leads. The tests of the tree passed unchanged.

A follower stayed under a producer that was stopped for 0.9 s in every second, since no one silence reached three heartbeats. Timing its blocks against their slots would need a right clock, and spares report their height too
seldom to race. So it counted silences of a heartbeat and 200 ms during which a spare was heard, which also tells a stalled upstream from its own pause. Three in 15 s made it leave. [One silence does now](#on-ordinary-links).

On real nodes it then moved, but its p99 in that run rose from 3.3 s to 6.2: what the old upstream had not read waited three blocks to be sent again. A follower now sends a new upstream all that it has pending, at the
price of up to a slot's worth of repeats.

## Moving up after a loss

Followers used not to move for depth alone. But an orphan takes its whole branch under a spare, and with a fifth of 3,000 nodes lost the deepest was then 7, 8, 8 and 10 levels down in four trees. Moving to any
shallower spare would crowd the top with twice its fan-out. So a follower moved only with more than six nodes above it, and only to save two. The same four trees then had 7 each. Moves to vacancies have replaced that.


## On ordinary links

The aims are a lag of 400 ms at p99, three copies from the busiest follower, 20,000 transfers a second on 100 Mbit/s, and a fifth lost at the cost of under a second.

**The limits.** Three copies of 20,000 transfers of 170 bytes are 82 Mbit/s, so a fan-out of three is the most that the line allows. That puts 2,940 followers on five levels at best. The last batch
leaves about 250 ms before its block is final, so a way of under 250 ms costs nothing but the certificate's own trips. What remains is loss: at the user's load a link loses a packet about once a
second, and everything behind it waits. On real machines one connection carried 1 Mbit/s over 90 ms, half of what the usual formula gives, because CUBIC does not grow a window that is seldom full.

### Stripes, or one tuned tree

Both ran in the simulator's example `tree`, at `05d6baf`: ordinary links at three sites, 12 producers and 588 followers, which is as deep as 60 and 2,940. The loss comes just as a block goes down.
The simulator charges a round trip for a lost packet and nothing for the processor, so it flatters both. [experiments/stripes](../experiments/stripes) has the loser.

| Two seeds each, unless one is given | Lag, p99, ms | Wait, p99 | The busiest sends, copies | A fifth lost: longest lag |
| --- | --- | --- | --- | --- |
| **one tree, feeding 3** | 110; 120 | 2,340; 2,340 | 3.2; 3.3 | 980; 910 |
| three stripes | 120; 130 | 2,330; 2,350 | 5.3; 5.3 | 1,480; 1,050 |
| one tree, feeding 2 | 170 | 2,380 | 2.2 | 1,080, and then 14 deep |
| one tree, feeding 8 | 60 | 2,250 | 8.3 | 790 |
| 20,000 a second to 100 followers: one tree | 200 | 2,420 | 3.2 | 1,030 |
| the same in stripes | 1,460 | 4,310 | 4.8 | 1,300 |

Stripes were meant to get round the limit of one connection, and more connections do that as well. They keep a tree's depth and wait for three ways in place of one, and a loss hits three times as many. Their copies could be
bounded, by vacancies for each stripe, which would be three trees to repair. Coded pieces from several parents were not built: with any 4 of 6, a tenth of the followers lose too many parents when a fifth are lost.

Announcing each batch to the spares, to be pulled when it is late, looked best on paper. But batches are not signed, and a follower checks none. Junk from one upstream now stays in its branch, and it would then reach everybody.

Two would meet the aim of three copies with room to spare, but losses take that tree near the limit of 16 levels. So the default is three, and the rest above 3.0 is forwarding and heartbeats.

### What the tree needed

- **Near upstreams.** A link within a site repairs a loss in 10 ms and carries ten times as much. A follower times its request for a place, heartbeats carry the sum from the producer, and followers move to cheaper vacancies. That
  leaves 36 to 40% fed from another site, where chance gives 67%. It also deepens the tree, to 12 at worst among 2,940, since a selfish follower prefers a near node two levels down. A level then counted as 20 ms, and now as 30.
- **One silence of 500 ms, where it took three of 700 or one of 1,500.** The next block is due within a second of a loss at the worst moment, so 1,500 cannot meet the aim. A feed now speaks every 150 ms, so 500 is three beats and longer than one
  lost packet. Leaving was costly when the follower had to fetch what it had missed. Now the new upstream sends that, and a false alarm costs a round trip and a slot's worth of repeats. A stall of 300 ms in every second still moves nobody.
- **A dead spare is given up after two of its round trips and 200 ms.** The longest lag after a loss was 1,450 to 1,530 ms while that took a second, and 750 to 850 in four seeds after.
- **No gathering below the first level.** Each relay held small batches for up to 100 ms.
- **A packet after each strand's last.** TCP finds the loss of a last packet only by a time-out of 200 ms or more, and dealing segments over 24 connections makes one packet in four a last one.

The vacancies in a heartbeat first made it go out at once, as a new path does. The test of a follower that keeps asking for a place showed that any follower could then make a producer write to all its peers.

### Running a block before it is confirmed

**It was first left out, on a wrong reading.** One level down in dividend day the lag's median was 10 ms, since continuations run ahead anyway. But the p99 of five minutes is made by their worst two blocks, the first, in which 499
computations start. The producers ran those, voted, and only then did the follower begin: 1,382 ms of the slowest 1% lay between the final block and the follower's word of it.

A node now passes a proposal down once it holds its batches. The leader's signature does not come with it, so an upstream can make one up. A follower therefore runs only two children of the last certified block, and a test has
every upstream lie. In the simulator, with a block of 430 ms, twelve followers have it final within 100 ms of a producer. [spreading.md](spreading.md#through-one-follower) has the runs on separate machines.

### On 103 machines

7 producers and 96 followers at `8d2d24d`, which is before followers ran proposals. [runs-of-later-releases.md](runs-of-later-releases.md#followers-on-ordinary-links) has the figures.

- **The moment of a loss matters.** Just before a block, the last survivor was current after 3,241 ms, and in mid-slot after 2,200. The clock runs from the last block before the loss, so 2,000 of those are the slot.
- **3.3 copies, not 3.** The rest is forwarded transactions and heartbeats. `max_followers = 2` gives 2.2 in the simulator.
- **At 20,000 a second one follower was once 18 s behind.** It had left an upstream that lagged by more than the 2 s of batches that a new one sent, and had to fetch the rest over a full line. A new upstream now sends three slots' worth.
  That has not been run on separate machines.
