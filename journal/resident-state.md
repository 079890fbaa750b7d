# Keeping a large state in memory

## The problem

Among 10 million accounts a uniform transfer cost the state 21 µs, and a producer held 20,000 a second. The large day has 25 million. The aim is 3 µs for a transfer and 9
for a token's, within 5 GB of memory, with the same roots and proofs, and with nothing slower or larger at 400,000.

`state_bench transfers` measures it. It reads the senders and rewrites the rows as the ledger does, keeps three versions alive as a node does, counts checkpoints and pruning,
and checks every balance after a restart. Figures are processor µs for one transfer, in blocks of 100,000.

There were two causes. With a node's cache of 192 MiB, at 10 million, on a busy Zen 5:

| | All | Read | Write | Free | Checkpoint | Prune | Bytes written |
| --- | --- | --- | --- | --- | --- | --- | --- |
| release 0.3.0 | 20.4 | 5.3 | 8.1 | 0 | 5.5 | 1.6 | 1,952 |
| the same with 3 GB of cache and 2.5 GB unsaved | 6.6 | 0.5 | 4.7 | 0.7 | 0.5 | 0.2 | 185 |

1. **The state did not fit.** Nearly every bucket was read from a file, hashed, changed, written and pruned for the sake of one row.
2. **A chunk in memory was slow to reach and to replace.** The profile of the second row is flat. Touching and counting the references of a changed branch's 16 children is 15%, the
   allocator 8%, the cache's hash table 7% and BLAKE3 9%. Nearly every hot line waits for memory, one miss at a time.

Raising the two settings is no cure, since a node would need room for both: every chunk is unsaved before a checkpoint, and cached after it.

## The roofline

A transfer among 25 million consecutive accounts changes 1.9 buckets of about 1.1 KB, and 0.9 branches of 570 bytes. So it hashes 2.7 KB, which is 0.5 µs with AVX-512 and 1.1 with AVX2,
and it must fetch 3.8 KB from memory, the sender's bucket included. [An arena that is changed in place](../experiments/arena/README.md) does little else. It has no inserts, forks,
readers or recovery, and takes 2.3 to 2.8 µs on a quiet Zen 3, where release 0.3.0 with room for everything takes 9.5 to 12.2.

## The options

| Option | For | Against |
| --- | --- | --- |
| An arena that is changed in place, with an undo list and a log of rows | The least work: no copy, allocation or reference count | Only the newest version has its chunks. The final state, which every read, proof and checkpoint uses, is two blocks older, so its chunks would be rebuilt from undo lists under a lock that execution holds. Record dates and long calls keep versions for days. A state that outgrows memory needs today's store as well. Peers ask for chunks by hash, so those must be written anyway |
| A branch and its buckets in one allocation, with changed rows laid over them | One allocation and one count for a changed branch | By arithmetic it moves 9 KB for a transfer, where copying buckets moves 8. Not built |
| Immutable chunks, whose links point straight at them | Forks, snapshots, proofs, sync, recovery and every file stay as they are. One mechanism serves any size | It still copies each changed bucket, and counts references |
