# The block log at high rates

## The problem

Two cores have 8 µs for a transfer at 250,000 a second. A producer that keeps history as it does by default spent 4 of them on storage,
and half of that in a place that short runs never reached: sealing read each block back, decoded it, packed it, unpacked it as a check and
wrote it again.

| The least for a transfer | |
| --- | --- |
| bytes | 137 into the log, 7 into a piece among 60, and 14 into the index, twice with a merge |
| processor | 0.03 µs to write with no copy; 0.06 to hash and sort two keys; about 0.15 to code among 60, which hashes each byte four times |
| disk at 250,000 a second | 43 MB a second, of 125 MiB |

## What was measured

Four producers on one quiet 8-core virtual machine, 40,000 transfers a second at 1 s blocks, the load through another producer. `perf` gave
processor time by thread for 64 s, which is one segment. Three machines each ran the three builds, in different orders.

| µs a transfer | Before | Packed once, with the new index | Old pages dropped too |
| --- | --- | --- | --- |
| the log | 0.91, 1.14, 1.38 | 0.48, 0.30, 0.37 | 0.21, 0.43, 0.22 |
| sealing | 2.22, 1.86, 1.83 | 0.37, 0.26, 0.30 | 0.21, 0.40, 0.22 |
| the index and events, with the freeing of old states | 1.07, 1.25, 1.41 | 0.83, 0.88, 0.95 | 0.75, 0.94, 0.90 |
| of which hashing, sorting, writing and merging | | 0.50, 0.50, 0.54 | 0.42, 0.56, 0.49 |
| bytes written, state included | 516, 475, 467 | 260, 258, 259 | 258, 258, 257 |
| ms to log a block | 56, 73, 83 | 42, 28, 37 | 22, 42, 25 |
| ms to log its outcome and its final mark | 30, 41, 50 | 10, 9, 11 | 9, 11, 10 |

The log, sealing and the index run on threads of their own, so each row is its own change's gain. Other work landed between the first two
columns: in particular batches that come packed from the wire, which the log only copies. Before that, on a busy machine, the log went from 0.87 to 0.19 and
sealing from 1.76 to 0.21, in one pair of runs.

**The last column's gain is not shown.** Whichever build ran first on a machine paid for memory that the host had never given it, and that
decided more than the build: 0.48 and 0.43 for the two, run first. In later places it was 0.30 and 0.37 against 0.21 and 0.22. It stays, since it
also keeps gigabytes of log from pushing the state out of the cache. Half of what is left of the log's time is the kernel's clearing of
pages. Direct writes would remove that, but sealing would then read every byte back from the disk.

## Decisions

**Pack once, in the log.** The log holds the bytes that a segment is made of, so sealing copies them. An outcome is one byte for a usual
receipt. The price is that reading an old outcome decodes its batches. Recomputing outcomes would save that one byte, and need the old state.

| Option | Against |
| --- | --- |
| log the plain encoding, and pack final blocks from memory | a sealer that falls behind must decode from the log, and falls further behind |
| one dictionary of addresses for a block, as segments had | a peer's request for one batch would decode all before it. A batch's own costs 7% more at 2,000 a second among 60 |

Sealing no longer unpacks each block as a check. A restart and every read of a block run the same unpacking, and hold each batch against its hash.
Blocks of disk format 1 are still checked, since they are packed for the first time.

**Seal as blocks become final.** A segment at the top rate is 4 GB. Coding it at its end would read that from the disk in one go.

**No whole on a producer that keeps pieces.** The log is the copy that waits until every piece is held. A test of an absent seat then found
the log held far past its window, and for light blocks it is mostly certificates, so a small segment's whole is still made then.

## Not built

**Logging batches as they arrive.** Logging takes a quarter of execution's time and runs beside it, and no prepare vote waits for it. It would
make a block refer to two files, and let a liar's batches fill the disk.

**One log for blocks, votes and final marks.** The four syncs in a row are those of three votes and of the final mark, with a trip between
each two, so there is nothing to group. The final mark's could go only if a restart might report a lower final height than the node had
announced. On disks of 3,000 operations a second the whole commit took 3 ms of the 350 from the slot to final.
