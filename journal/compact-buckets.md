# Compact buckets

## The problem

On the large day a producer's home reached 22 GB, of which 17 were packs, where 12 are required. The live state of 6.6 GB did not fit the file cache of a machine with 8 GB.
A bucket stores whole keys, and members' accounts differ only in their last four bytes.

## The options

| Option | Verdict |
| --- | --- |
| Store each entry as its difference from the one before | A prototype wrote 19 MB for a block of the surge, against 37. It needs a codec and a decoder of the project's own |
| Store the LZ4 form in which buckets already travel to a peer | Chosen. The same prototype wrote 20 MB with it, and its decoder was already bounded and in use |
| Shorter keys in the chunk itself | Not tried. It changes every root and every proof |

A node may go back to 0.5.0 until its chain moves to rules 6, and 0.5.0 would take a compressed record for damage. So a store compresses only once its block log or its genesis is one that 0.5.0 refuses.
That needs no new format number and no migration. Packs mix both forms, and pruning compresses what it copies.

## Measured

`state_bench transfers --accounts 4000000 --senders 100000 --transfers 20000 --blocks 130 --cache-mib 512`, with and without `--unsqueezed`, twice in turn. It was a development build on a busy machine, with its files in memory. The roots were the same.

| | Plain | LZ4 |
| --- | --- | --- |
| The packs at the end, MB | 814 | 227 |
| Bytes written: for a transfer; for a credit | 209; 62 | 56; 12 |
| A transfer's processor time, µs | 4.99, 5.01 | 5.43, 4.83 |
| Of that, checkpoints and pruning | 0.52, 0.60 | 0.53, 0.51 |
| Opening the store, ms | 86, 85 | 360, 348 |
| Reading all of it, s | 1.1, 1.0 | 1.3, 1.3 |

Compression was expected to cost about 0.04 cores in the surge. Here the pruning that it spares paid for it.
A start takes longer, since the open pack is scanned and now holds several times as many chunks. The bench's balances are regular, so a real state shrinks less.

Tests that damage one account in a pack searched for its whole address, which a compressed bucket may split. They now search for its middle.
