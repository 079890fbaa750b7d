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

