# The large day: its limits, and where 0.3.0 stood

The large day is dividend day for 25 million members, on producers of 2 cores and 8 GB. This entry works out what the hardware allows, and records what
release 0.3.0 did. [truer-effort.md](truer-effort.md) has the changes that followed.

## Why the bench had to change first

The bench's recipients followed Zipf's law, its 20,000 senders were always warm, and its only call added one to a counter. Every row that it touched was in a cache, and the counter's call
touches one. So it showed neither of the things that break first at size: the count of effort under real calls, and the store under scattered keys.

| Change | Why in this way |
| --- | --- |
| `keys = "uniform"` | No cache helps, so it bounds any real traffic from below. The skewed keys stay the default, so earlier figures remain comparable. |
| a token in a contract of its own | A call pays for its module's size, so adding methods to the load contract would have changed every earlier scenario. |
| each sender votes once | A second vote must name the first, which an open-loop sender cannot know. The tally afterwards checks every vote. |
| members without keys get their ids in the order of the ids' hashes | That is the order in which a treasury numbers them, so an address follows from the account's number. A table of addresses would take 800 MB. |
| the book keeps a dividend apart, and adds it when asked | A block is entered under a lock, inside every sender's wait. Adding 25 million amounts there would have been measured as the chain's delay. |
| a cold read is checked only if its account has not changed since | That takes 4 bytes an account. A history for each would take a table entry for every transfer. |
| the closing check reads in the order of addresses | A node then reads each bucket once. |
| `--prepare` saves the keys' salt, and one run uses it up | Reading the opening balances from the chain would have let a run start from any state, but the book would then copy the node that it checks. |

In an overload the bench used to retry without bound, and dropped what was due but unsent when the load ended, which flattered the waits. It now holds back what its backlog has no room for, and sends it late.

## The roofline

These are arithmetic, from three figures of one Zen 5 core that [executing-transfers.md](executing-transfers.md) measured: BLAKE3 in 16 lanes does 6 GB/s, a copy does 10 GB/s, and a prefetched row of a flat table takes 35 ns.
A signature in a batch takes 3.3 µs ([signatures.md](signatures.md)), and honest code about 1 ns a fuel. The disk writes 125 MiB a second, and an ordinary link carries 12.5 MB.

| For each | Bytes that must be made | Least, µs | Bound by |
| --- | --- | --- | --- |
| a member paid | a credit of 63 | 0.37 for the loop's 370 instructions, and 0.02 for the rest | the interpreter |
| a credit folded | a row of 56 | 0.02 | hashing |
| both, saved | 119 | 0.9, of the disk's time | the disk, unless the credits die in memory |
| a member loaded | rows of about 130, and 55 in a block | 4.6 for the register's 4,600 instructions | the interpreter |
| a uniform transfer's share of the state | two buckets of 0.9 to 1.3 KB, and a branch of 0.5 KB above each | 0.6 to hash them | hashing |
| a token transfer | the same, and the sender's row | 1.8 for 1,750 instructions, and 0.9 | the interpreter |
| a vote | one row, and the sender's | 8 for 8,000 instructions, and 0.6 | the interpreter |

| For 25 million | Least | By |
| --- | --- | --- |
| a dividend lands | 10 s of one core; 13 s to write its credits | the interpreter and the disk |
| it is folded | 0.5 s of one core; 11 s to write the rows | the disk |
| loading | 115 s of one core; 110 s on an ordinary link | the register's code and the link |
| the state: the register, the accounts, and a dividend's credits until they are folded | 3.3 GB, 1.4 GB and 1.6 GB | the encoding, which proofs fix |
| a wiped producer fetches the first two at 100 Mbit/s | 380 s | the link |
| uniform transfers on 2 cores | 500,000 a second | signatures |
| the same on an ordinary link, at 120 bytes each | 100,000 a second | the link |

A call runs on one core, and nodes must keep time for other work, so long work can have about a third of each slot. That makes 30 s for a dividend and 6 minutes for loading, unless the contracts take fewer instructions.

## Where members' accounts lie

They lie in the same tree as all others, under addresses that end in the member's number. A tree of their own, keyed by the number alone, would halve a row, from 56 bytes to 28. But a verifier that follows
the released steps would then find no row in the first tree, and a lying node could prove to it a balance of 0. That was only reasoned.

## Measured

One producer, pinned to 2 cores of a 32-core AMD EPYC that was running three to four times as many threads as it has cores, with the large profile's budgets. Each figure is one run, so times are rough. Neither run had a violation.
The later commit has [the new count](truer-effort.md), and still the store of 0.3.0. Its home was in memory, and its members had numbered accounts. Those of 0.3.0 had addresses, and its home was on disk.

| | 0.3.0, 10 million members | `cfa4c2ab`, 25 million | Aim at 25 million |
| --- | --- | --- | --- |
| loading | 855 s | **890 s** | 300 s, and at most 1,200 |
| a grant on an idle chain: it lands; it is folded | 32 s; 248 more | 80 s; 61 more | |
| a dividend under load: it lands; it is folded | 39 s; 237 more | 81 s; **92** more | 90 s; 60 more |
| that load, with uniform keys and a tenth of it token calls and votes | 20,000 a second for 400 s | 2,000 a second for 190 s, and a fifth of it claims | |
| its p50; p99, ms | 2,400; 20,378 | 1,268; 3,321 | |
| the node's most memory; disk | 1.8 GB; 8.6 GB at the end | 1.5 GB; 15 GB at most | 5 GB; 20 GB |
| from a start to ready | | 3 s | 15 s |
| the bench's own memory, while it loads the members | 5.7 GB | 2.7 GB | |

Loading took 25 µs of the node's processor for each member, of which the ledger alone takes about 11. The rest was not profiled. Folding a paid account counts 1 µs, so three tenths of each slot need 83 s.

### Folding as a merge

Folding put each credit into the block's table of rows, which then sorted them again, and looked for namesakes among members' accounts before it left those out. It now writes the credits as they come.
With a million new accounts that took 0.62 to 0.89 µs of processor for each, against 0.88 to 0.95, in three pairs of runs on the busy machine. Where the accounts existed, the noise hid any gain: 0.90 to 1.12 against 0.92 to 1.00.
The rest of the profile is flat, and lies in the store: reading, checking and hashing chunks.

### Memory of the commands

| Command | Held for each member | Holds |
| --- | --- | --- |
| `treasury create` | the row five times or more, with a review that nobody reads, and four hash tables | the row, and 8 bytes. A test holds it to the same import, so `import` can resume it |
| `export` and `--dry-run` | the whole row, and in JSON its text too | 48 bytes and the id. The amounts are worked out again, and a running hash compares them with the node's |
| `audit` | a part, and entries in two ordered maps | one entry of 48 bytes |

At 25 million, an export took 307 s and a dry run in JSON 317 s, side by side on one node with default settings. Each took 1.4 GB.

`treasury import` of a whole sheet still compares it with the whole register in memory, and so does resuming an interrupted `create`.

## 40,000 a second at 25 million

These are runs of `scenarios/uniform.toml` on one producer, pinned to 2 cores of a 32-core machine that others kept busy. Its file cache was far larger than a machine of 8 GB has.
Each is one run from the same loaded home, and each checked all 25 million balances without a violation. **None had a p99 within 3 s.**

| Build | The machine's load | Final a second | p50; p99, s | The dividend lands | Memory |
| --- | --- | --- | --- | --- | --- |
| with the resident store | 85 to 120 | 30,700 | 24; 63 | not within 130 s | 4.7 GB |
| and with the pool in slabs, and members' accounts written on both cores | 50 to 60 | 38,900 | 3.9; 18 | 154 s | 4.7 GB |
| and with reading ahead (below) | about 100 | 32,800 | 25; 62 | 172 s | 4.7 GB |

The machine's load seems to matter more than the builds do. The limit is the rule that a block must be executed and logged in 900 ms, which allows 11 µs for each of 80,000 transactions.
They took 12 to 17 µs, while the node used only 1.2 to 1.4 cores. Each run also began with a cold cache, and made at most 25,000 a second final in its first 20 s. With no margin, that backlog lasted minutes.

In the second run, a call graph split a block's execution so:

| Part | Share | Of which |
| --- | --- | --- |
| the calls, which are a tenth of the transactions | 51% | two fifths find their rows, often on disk |
| writing the accounts, on both cores | 37% | |
| the senders' rows, the transfers and the rest | 12% | |

The second core is idle during the calls, so one trial had it fetch the recipients' rows meanwhile. The profile promised 13%. Side by side on the overloaded machine, a transaction took 24.9 µs with it
and 26.7 without. That is within the noise, so it was not kept then. [Later runs on quiet cores](uniform-keys.md) took it up again.

The count of effort was not the limit: under 2% of the calls were parked in the last two runs. In the first, 19% were, because a trial rule took folding's share from the lines twice.
A vote, a payment and a loaded member therefore still count three to seven times what they take, for [the reasons given before](truer-effort.md#what-is-not-true-to-within-twice).

| At 25 million, one run each | Took |
| --- | --- |
| loading the members | 686 s |
| the node's disk, at most, keeping 50 blocks | 19 GiB |
| a restart after the run | 24 s, and then 5 and 11 s once checkpoints followed the time that blocks take |
| a dry run; an export | 255 s; 256 s, in 1.4 GB each |
| an empty node on the same machine is ready; it votes, after `chain propose --add` | 46 s; 52 s. It received 5.6 GB, which is 450 s at 100 Mbit/s |
| the audit of 606 blocks: the loading, a grant to all, and 6 million transactions | 747 s, in 1.5 GB and at least 17 GB of scratch space |

That audit stopped at block 607, before the cancelled dividend's end. It ran the build that had loaded the chain, and the later build that made that block records a debt for one so heavy.
[A later audit](#an-audit-of-a-dividend-to-25-million) covered a dividend.

While loading, the node runs extensions for nine tenths of each slot, and its leader names those of the first half. So nearly half of that work is thrown away, for the sake of slower voters.
The importer also let the line run empty after every 20,000 chunks. It now keeps two windows of 10,000 in flight. That was not timed at 25 million; 2 million members took 54 s.

## The large day on one machine

Four producers, one follower and a newcomer shared the busy machine, with their homes in memory, which they filled with 22 GB. The day had 2 million members, a list of 1 million, 499 heaps of 500 kB, a surge of three minutes,
and all 500,000 waiting calls. It had no violation, a p99 of 2,903 ms, and 3,390 in its worst 10 s. The dividend took 9 s and the list 22 s, and the newcomer voted after 26 s.
The one follower answered only 69% of 20,000 reads a second, on 1.8 cores.

Over half of what such a read costs is the change of threads. A read may wait for the disk, so each is handed to another thread and back. As an experiment, a follower answered them on the thread that read the request.
In three alternating runs of each on the busy machine, with 200,000 accounts, it took 0.56 to 0.60 cores instead of 0.98 to 1.03. It answered 66 to 81% of 20,000 reads a second instead of 49 to 60%.
That was not kept, because one cold account would then hold up every client. It needs a way to read the state that gives up at the first chunk that is not in memory. Until then, spread such a load over several followers.

## Sixty producers on separate machines

The question is whether 60 producers of 2 cores hold 160,000 transfers a second on fast links, and 20,000 on ordinary ones, with a p99 within 3 s, and what gives way first.
One machine of 32 cores cannot say. Every producer checks every signature, so that rate needs about 60 cores, and this kernel cannot delay packets.
A second question is whether the large day can be driven against 67 separate nodes at all, and what its faults cost senders on ordinary links. A short copy with a million members answers that.

The producers stood at three sites with round trips of 40, 60 and 90 ms. Their traffic went through tunnels that use their own cores. On ordinary links, packets of 1,500 bytes were set for each socket.
Each row is one run, with skewed keys, senders who retry, and every balance checked without a violation. The second set of machines had some older processors.

| Links | Offered | Accounts | Final a second | p99 | The median producer's cores |
| --- | --- | --- | --- | --- | --- |
| fast | 100,000 for 70 s | 1.2 million | all | 2.8 s | 0.9 |
| fast | 160,000 for 100 s | 1.2 million | **139,000** | **66 s** | 1.3 |
| fast, on the second set | 160,000 for 60 s | 400,000 | **104,000** | **68 s** | 1.35 |
| ordinary | 20,000 for 70 s | 400,000 | all | **4.0 s** | 0.35 |

At 160,000 the processors were full. On one machine, signatures took 32% of the samples, execution 17%, the tunnel and its kernel threads 13%, packing history 10%, the bulk lanes 7% and the index 5%.
Two fifths of the packing is the table of addresses. History and the index do not have to keep pace with a peak, so putting them off is the first thing to try. Nothing was tried.

On ordinary links the processors had room. Beside the slot, the slowest 1% waited 744 ms for spreading and 723 for the votes. They waited another 616 ms for the bench's own download of the block's outcomes,
which no real sender makes. Without that the p99 would still be about 3.4 s.

### The short large day failed

It had 60 producers, 6 followers and a newcomer on ordinary links, a million members, and the full day's rates. All balances were right, and so were the roots of every node but the newcomer, which never caught up. The p99 was 133 s.

| What was seen | Cause | Since then |
| --- | --- | --- |
| The bench fell a minute behind, and ran out of open files, which ended its list. Three quarters of its reads went unanswered. | It read each block's outcomes over one far and lossy connection. | It can read them from a near `observer`, and opens half as many requests. |
| The newcomer fetched 1.15 MB a second, so 25 million members would take it 80 minutes. | A newcomer starts as a follower, which had six links, and CUBIC carries about 200 kB a second on each. A wiped producer has 59. | A follower takes up to 40 spares in a long fetch. The simulator shows that it finds them. The rate was not measured. |
| In the surge, producers' machines were 70 to 87% busy, node 0 spent 1.2 s executing for each final block, and finality paused twice. Parking the 500,000 calls took 233 s. | Not found. The tunnels took a quarter of each machine, and the host up to 14%. | Nothing. |
| The list's ids were looked up at 400 a second, where one machine does 130,000. | Not found. The node that was asked was one of those producers. | Nothing. |

The next section has the second trial.

## The second trial on sixty producers

The question is whether the large day holds on ordinary links with CUBIC, now that the bench reads outcomes from a near node and a newcomer fetches over more links, and what gives way first if it does not.
One machine cannot say: 67 nodes need over 100 cores and about a terabyte of disk, and its kernel cannot delay packets. A short day with a million members comes first, with profiles,
to explain the two findings above that have no cause, and to show whether the full day can end in time and fit the disks.

### The short day

It ran `a5b3ece8` with a million members, a list of 500,000, a surge of three minutes and a partition of 30 s. The rates, the 499 heaps of 2 MB and the 500,000 waiting calls were those of the full day.
No node was an archive. The first trial's recipe did not turn that off, and a devnet's nodes are archives by default. Traffic went through tunnels that use the machines' own cores.

**The p99 was 66 s.** Every balance was right, and so was every root but the newcomer's, which again did not catch up. The bench also counted 3,384 ordinary calls that were parked before they ran.

| Part of the day | The p99 of each 10 s |
| --- | --- |
| 2,000 a second beside the heaps, and the dividend, which took 5.7 s | 2.4 to 2.6 s |
| the surge's first minute, with the waiting calls arriving and a leader killed | 6 to 13 s |
| from the partition to the end of the surge | 48 to 85 s |

In that first minute the median producer's machine was 63 to 82% busy, and executed a block in 0.4 to 0.7 s. The slowest machines took twice as long or more, and fell up to 5 s behind.
Node 0 was one of them, and since the bench reads outcomes there, its lag was in every sender's wait. This is 15 s of one producer's profile:

| Work | Share of the two cores |
| --- | --- |
| the tunnel, with its kernel threads | 26% |
| execution, where no function of the node's has over 0.9% | 17% |
| signatures | 11% |
| clients' requests and the inbox | 9% |
| links to peers | 6% |
| checkpoints | 4% |
| the replica, the log, the index and history | 7% |
| idle | 18% |

The list's ids were looked up at 15,000 a second, so the first trial's 400 did not come back. Its cause is still unknown.

The rest of the miss had causes that could be fixed:

| Found | Fix | Its gain by itself |
| --- | --- | --- |
| [The 19 producers fell further behind after their return](bugs/returning-producers-fetch-copies.md), and their requests slowed the other 41. | A block stays in stripes when one is late. | In the simulator they are back in 27 s, and were not back in 60. |
| [The newcomer's many spares sent it nothing](bugs/late-spares-lack-the-state.md). | Its few sources answer over 24 connections each. | In the simulator a state that needs 20 s on single connections comes within 12. |
| By arithmetic, [dead state would fill the disks](bugs/dead-state-fills-a-small-disk.md) of the full day. | Pruning takes the free room into account. | A disk of 1.75 times the state is enough in a test. |
| By arithmetic, the bench's closing check would take most of an hour at 25 million, with two requests open over lossy links. | It opens two for each node, of a tenth the size. | Not measured by itself. |

### The full day

It ran `scenarios/dividend-day-large.toml` unchanged, once, on `4f7d5e0a` with the first versions of those four fixes. Each node had 2 cores, 8 GB, 24 GB of free disk and a window of 1 GiB of blocks.
The members were loaded on the same machines in 758 s, before the links and disks were slowed. One follower was restarted after the surge, to try a change to pruning.

**It missed, by far.** No answer was wrong: all 25 million balances, the tokens, the tally and 3.5 million reads matched the book, and no node ever announced another root.
But 16 producers had stopped with full disks, so only the other 51 nodes were checked at the last block. The bench also counted the failed list, and 586 ordinary calls that were parked before they ran.

| | Measured | Target | Required |
| --- | --- | --- | --- |
| the p99; the worst 10 s | **385 s; 462 s** | 2.5; 3.5 | 3; 5 |
| the p99 of each 10 s before the surge, the dividend included | 2.5 to 2.7 s, and up to 3.4 while the waiting calls arrived | | |
| the dividend lands; it is folded | 117 s; 85 more | 90; 60 | 600 |
| the list of 12 million | **It failed** about halfway through its upload, when its node stayed full. The bench does not resume one, as a treasurer would. | 300 s | 1,800 |
| the new producer votes | **1,294 s** | 600 | 1,200 |
| 500,000 calls are parked; they have all run | 52 s; 28 s | | |
| final a second, while senders had a backlog | about 7,000 | 10,000 | |
| reads that were answered | **29%** | all | |
| a producer's memory | 3.7 to 5.6 GB | 5 | 7 |

The newcomer fetched its state in 757 s, at about 8 MB a second beside the feed of new blocks, which together nearly fill its link. That is six times the short day's rate. It then needed 522 s to run the blocks that it had missed.

#### What gave way

It was the disk, and not the processor. These are one producer's machine at four moments, or the median producer's where that is named.

| Moment | Cores busy | Reads a second | MB read a second | Executing a block takes |
| --- | --- | --- | --- | --- |
| the median, at 2,000 a second before the dividend | 28% | 15 | 1 | 0.07 s |
| the median, at about 10,000 a second between two prunings | 78% | 490 | 24 | 0.6 s |
| one of the 19, catching up after the partition | 50% | 2,500 | **129** | 2.5 s |
| one of the 41, at 2,000 a second during the list's upload | 44% | 2,150 | **126** | 2.7 s |

The disk allows 3,000 operations and 131 MB a second. In a profile of a producer that was catching up, the cores were 61% idle, and execution had 18%.
A block of the surge has 20,000 transactions, so that disk allows one cold read for every three of them at best, and one for every five when each read takes 64 KiB.
The state is about 6 GB and a node's cache holds 3, so the rest depends on the system's file cache, which had 3 to 4 GB. Three things emptied that:

1. **Pruning.** Marking reads every live branch, and branches lie scattered through all the packs. It took 50 to 190 s, about every four minutes, with the disk at its limit.
2. **Reading around each miss.** In 8 s, a producer that was behind read 71 MB of chunks for its blocks, and the disk delivered 926 MB for them. One that kept up read 41 MB, for 87.
   At the first rate the file cache turns over in under 30 s, and a heap's pages are next needed after 40. So a node that has begun to miss probably keeps missing. That was only reasoned.
3. **The list's upload,** during which nodes grew from 4 to 5 GB. The cause of that growth was not found.

The slow nodes then set the pace for all. The 19 ran blocks hardly faster than those came, so they stayed up to 30 behind for ten minutes.
Leaders propose what 41 producers have the capacity for, which was thus that of the slowest of the rest. It stayed near its floor while the median machine was about 60% busy.

| Changed since | Its gain by itself |
| --- | --- |
| A pruning remembers each parent's children for the next. | On the one follower that had it, a second pruning took 72 s. Three others took 155 to 160 s for their next, a few minutes later, and about 70 s for the one before. So **this run does not show the gain**. A test shows that those parents are not read. |
| [What is asked beside stripes is bounded in bytes](bugs/returning-producers-fetch-copies.md). | Shown only in the simulator. |
| [Checkpoints wait before the disk is full](bugs/dead-state-fills-a-small-disk.md). | Not measured at this size. |

[A third trial](large-day-reads.md) ran with those and with further changes. The same day with 16 GB has not been tried. It would show how much of the miss is memory alone.
Even then the short day's first minute suggests a p99 above 3 s on these machines, where the tunnels take a quarter of the cores.

**A wrong guess.** The short day was taken to show that the full one could end and fit its disks. Its state fitted in memory, so it said nothing about the disk.

## An audit of a dividend to 25 million

Two earlier audits at this size had stopped at a root that differed, which was put down to a change of the rules between two builds. That had not been confirmed.
So one binary, of `a5b3ece8`, loaded 25 million members, paid the dividend and audited the chain. Up to 34,000 transactions a second became final during the payout, since the earlier audit had stopped at a heavy block.

**The audit passed.** It replayed all 601 blocks and 3.7 million transactions to the same roots, and found each member paid once. It took 841 s on a busy machine, and at least 11 GiB of scratch space.
The earlier chains are gone, so this supports their explanation and does not prove it.
