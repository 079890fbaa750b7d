# The simulator

## The problem

The promises are about what happens when faults meet: a power cut during a fork switch during a payout.
Real clusters run a few such meetings a minute and cannot repeat one. The replica and consensus were
written without I/O so that a seed could, and the target was 100,000 seeds on a dozen shared cores.

## Choices

**Where it lives.** A crate of its own, with the sweep as an example. The product's binary links the
testkit, and a second binary in the workspace would have broken a plain `cargo run`.

**A cheap seed.** A seed makes about 20 blocks, so everything rare has to be made common instead of
waited for: checkpoints every 2 blocks, a state sync at 2 blocks behind, one place for computations.
Each seed enables a random subset of the kinds of fault. Only clients sign, and no message's signature is checked. Most calls go
to a 45-line contract that spends its fuel on storage reads, which are priced for a cold disk and cost
little in memory; its results can be worked out natively. The real treasury is in one seed of 16, because
every node must load two modules of about 78 KB again at each restart. The first version took 38 ms of CPU a seed.
With longer runs, denser faults and nodes without a cache it takes about 44 ms on a crowded machine. The profile is flat: the
largest item is allocation, at 9%.

**What the checkers read.** A node may confirm several blocks between two looks at it, so its own states
cannot all be checked. Each confirmed block is instead run once more on a ledger that never fails. If the
roots agree, that state is the node's, and the checkers read it. They keep their own books from the
receipts, because two copies of the real ledger would share any bug. At the end each node's log and final
state are read back, since a right root does not show that the data under it is on the disk.

**Loss.** Between producers a message may simply vanish. On a follower's link a loss breaks the link,
because the follower tree is written for TCP and would wait for ever for one lost `UpToDate`. This was
decided from reading the code, before any run.

**Forks are forced.** One kind of fault waits for a proposal that holds a first step, a middle step or a
landing, and splits the network before the proposal arrives. With twins, both sides confirm a block.

**Planted bugs** are edits to a scratch copy, so the product has no switch for them. The first 16 were
each caught, by the checker meant for them, at a seed below 80. The three missing syncs fell at seeds 4,
16 and 77, and the forgotten vote lock at seed 6.

## What it found

A seed's run changes with the code and with the way that faults are drawn, so each bug also has a
directed test. The numbers are the seeds as they were then.

| Seed | Rate | Bug | Fix |
| --- | --- | --- | --- |
| 482 | 25 in 20,000 | Just after a state sync, a node sent a new follower the synced block's certificate with the last block that it had confirmed *before* the sync. The follower would drop it as a liar. | Match the block by its hash. |
| 9342 | 1 in 20,000 | A follower's upstream fed it blocks but withheld its own batches. The follower only ever resent to that upstream, so what it had acknowledged never became final. | Leave an upstream when the oldest pending transaction has stayed for 12 blocks and 10 s. |
| 11670 | 1 in about 15,000 | With `max_followers = 1` everywhere the tree is a line. A liar at its end held the only free place, so an empty node never got any state. | A follower that feeds any feeds two, and so do the producers between them. |
| 13625 | 1 in about 20,000 | A bit flipped in a long-settled inbox record. A later fork switch read the inbox back from the start of the file, stopped at the damage, and lost a transaction that was acknowledged after it. | Read from the mark. |
| 21615 | not measured | A follower's upstream fed it certified blocks but withheld their batches. Every node that it asked to be a spare was full, so it had nobody else to fetch from and nothing to compare the upstream with. It stayed at block 13 while the chain reached 445. | Leave an upstream after 10 s of asking without headway, in a state sync too. |
| directed | always | Proofs of double votes were only in memory, and a restart lost them. | Keep them in a file. |

Mending seed 21615 showed one more: a follower whose only seed gave it a place at once threw away the
referrals, and so could never leave that seed or outlive it. It now keeps enough of them to have four.

Seed 1224 passed, but took 108 s to heal. A follower had 1.4 MB pending when a state sync passed over the blocks that held it. It sent
it all again, producers took it at the 1/64 of a block that they give to what cannot pay, and the follower refused every client as full
for 105 s. Such transactions no longer count against the pool's weight. With only that change the seed took 50 s, probably because its
pool of 1 MiB is too full to read the inbox back, which is when they are found. Dropping them instead would break the promise that what
is acknowledged reaches a block, since nothing shows which transaction used a nonce.

No seed has found two conflicting final blocks, an honest double vote, a wrong balance or a wrong step.
Five of the six bugs involved followers.

## Wrong guesses

- Seed 33882 lost an acknowledged transaction, and the simulator was at fault. Its clients did not sign,
  which was harmless until the inbox began to check the signatures of records that follow damage: the
  node rightly dropped one of zeros. Clients now sign, and the checker is unchanged.
- The first lock checker failed 15 seeds of 20,000, and the checker was wrong. It held a producer to a
  lock from before its disk was wiped. Recovery restores only the locks that witnesses also hold, which
  covers every block that can have been confirmed. The checker now forgets a lock with the disk, and the
  check that confirmed blocks never conflict still applies to those runs.
- Damage was at first injected only at a restart, and a counter then showed that in 1,000 seeds no node
  had ever stopped on meeting it. Damaging running nodes as well reached that path in 11 seeds of 4,000,
  and led to seed 13625.
- Memory without finality is not quite flat. Weighed by what the allocator gets back when it is killed, a
  node held 428 KB at block 1,100 and 1,483 KB at block 5,110, which is 262 bytes a block.
- With jitter on the links, a tree of 2,940 followers was 5 deep, and 13 deep once a fifth had vanished;
  without jitter it had been 3 and 8. The limit is 16 nodes in a path, so repeated losses could reach it.
  The test's bound of 10 was raised for a while, which was wrong. With spares that do not share the upstream's
  fate it is back, and seeds 0 to 5 end 6 to 8 deep.
- One of the replica's own tests read heights at the very moment when a block becomes final. It had
  passed only because its network had no jitter.

## Two equal rows

In the table of what a sweep reaches, "state pruned" and "state sync finished" had the very same counts. No seed wrote the
128 MiB at which pruning falls due, so it ran only after a sync, and no pack was ever sealed or compacted among faults. One seed
in five now has packs of 4 KiB. The seed's number decides that, and not a draw, so that the seeds that once found bugs run as before.
The 20,000 such seeds below 100,000 pruned 347,832 times and found nothing.

The halt checker also excused every I/O error as an injected one, a read past a file's end included. It now excuses only the two
kinds that the simulated disk injects, and no seed had relied on more.

## A seed that lost one disk too many

Seed 1398 once ended with three of four producers on restored disks, and no blocks. The nodes were right to wait: a run may cost only two of four their disks, until one of those has voted again.
A lone producer's votes reach no wire, so the checker also took it as a vote when a node was the first to publish a block that it had led.
Producer 2 had led round 10, lost its disk, fetched that block back and published it first, while still recovering. That freed a third disk.
The sign now counts only if the block's certificate has a single vote. With that one change the same run is refused its third disk at the same millisecond, and passes.
Later changes had shifted the schedule, and none of seeds 0 to 1,499 met the case any more, so it was traced on the commit that had shown it.
