# The cost of a step

## The problem

P4 makes 25 of 499 computations step in every block, however short the slot. At 200 ms blocks producers fell behind, and at 2 s blocks one that
had been away ran only three blocks a second.

One producer alone on a 2-core virtual machine (AMD EPYC, family 26), with a disk of 3,000 operations and 125 MiB a second, under the fast profile's
dividend day, took this for each block of 200 ms: 69 ms of processor time to run it, 25 to write checkpoints and 11 to prune. It wrote 10 MB a block.

What the profile and three small trials showed:

- **A step dirties 69 pages, not 32.** The contract's heap does not start on a page, so each of its writes changes 146 words of one page and 10 of the next.
  That is 41.5 KB changed in 283 KB of pages.
- **No one function was to blame.** BLAKE3 was 15%. The rest was spread over what is done for each chunk, nearly all of it misses of the processor's cache: three
  lookups in the cache of chunks and four pins to find a page, four copies of it, and 34 chunks of the tree of pages rewritten beside the pages themselves.
- **Writing to a file is dear on these machines: 3.3 ms for each MiB.** Freed memory goes back to the host, and each new page of the file cache faults it in again.
  A script that wrote 64 MiB files took 3.2 and 3.5 ms a MiB when it removed ten at a time, and 1.4 when it removed one for each that it began.
- **They do drop their file cache.** Of a file that was not touched, half was gone after 80 s and five sixths after 190 s, with 7 GB free. At 2 s blocks a page
  is next read 200 to 400 s after it was written. So the guess in [coming-back.md](coming-back.md) was right.

## The roofline

| For a step of the load contract | Least, µs | Why |
| --- | --- | --- |
| 250,000 fuel | 125 | the interpreter's 0.5 ns |
| reading 69 pages from the file cache | 100 | a system call and a cold copy each |
| hashing what is written | 20 | 150 KB at 8 GB/s |
| writing it | 200 | 150 KB at 1.4 ms a MiB |
| all | 450 | 11 ms for a block's 25 |

A page is the unit of hashing, and 34 of a step's pages change by 29%. So 3.4 bytes are written for each that changes, at the least, unless those pages are kept as
differences too.
