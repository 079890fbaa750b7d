# Transactions a second on two cores

## The problem

One producer on two cores, offered 50,000 transfers a second, used 1.8 cores, held 38,000 to 45,000
and had a p99 of 3 to 7 s. A signature back end that was three times faster alone changed nothing.

Times here are from a 32-core virtual machine that ran nothing else, on an AMD EPYC of family 25 (Zen 3,
no AVX-512). Profiles are from a Zen 5 under a load of 100 to 250, which has no hardware counters and
overstates cache misses.

## What was found

The machine that was timed lacks AVX-512 IFMA, so it never took the new back end. It paid 23 µs for
each signature, since a request of 50 was checked alone and every key was decoded anew. The profile of
the other machine hid this: there signatures were a quarter of the time.

| Thread, Zen 5, 30,000 a second | Share | Largest part |
| --- | --- | --- |
| API | 49% | signatures, about half |
| inbox | 28% | walking the account tree twice for each transaction; then misses in the pool's table |
| execute | 14% | the table of rows, and hashing |
| replica, log, checkpoints | 8% | the kernel clearing pages for the log |

## What was tried

| Change | Result |
| --- | --- |
| Check the signatures of all waiting requests and batches as one group | 23.3 µs in groups of 64, 18.3 in groups of 2,048. Kept |
| Keep 65,536 keys decoded | 18.3 to 12.8 µs for a key seen before. Kept; `signatures.md` has the table |
| Build the curve libraries without overflow checks | kept, but not timed apart from the rest |
| Admit against rows that are remembered until the next block, and look each transaction up in the pool once less | the `admit` job, syncs included, fell from about 11 µs a transaction to 4.0. Kept |
| Decode small requests on the connection's thread; index the newest block from memory | kept, but not timed apart |
| Have the allocator keep freed memory for 15 s, since clearing pages was 5% of the profile | 1.15 cores against 1.14, and 66 MB more. Dropped |
| Run the old and the new admission under `perf` on the loaded machine | no use: the inbox had 27% against 28%, nearly all cache misses |

A fixed wait for a group to fill was rejected on paper: four clients that each send one transaction after
another would get 200 a second. The wait is instead 0.1 ms for each signature in the last group, up to
20 ms, and nothing if that group had one caller.

Afterwards, in µs of processor time for each transaction, over 16 s at 50,000 a second:

| Threads | One producer | One of ten |
| --- | --- | --- |
| signatures | 14.4 | 18.2 |
| API, with the index | 2.7 | 1.0 |
| inbox | 2.7 | 1.1 |
| execute | 1.8 | 2.9 |
| log, checkpoints, replica, links | 1.6 | 3.2 |
| all | 23.1 | 26.4 |

The ten shared one processor's caches and cores. Signatures are now two thirds of the cost. What is
left of them is decoding `R` and the sum of points, which curve25519-dalek offers no way to shorten.

## Past the limit

With `ordinary_units` at 9,000,000 and 140,000 a second offered, the processor is the limit: the node took
90,000 a second, blocks were at most 2.14 s apart, and p99 was 3.2 s, because the queue for signature
checks refuses at 32,768. With the default, the block is the limit, and the pool's four blocks make the
accepted wait up to 9.5 s. Resident memory was 1,006 MB in a run of 24 s and 1,107 MB in one of 44 s, so
a longer run is still owed to show that it levels off.

One comparison with the old code fell on a host that was itself short of processors (the machine waited
24 to 188 s for them in a run). Two of the old code's runs did not end in 100 s. The new code's two held
46,000 and 51,000 of 56,000 a second, with a p99 of 8.0 and 8.3 s and up to 3.6 s between blocks; anvil fell to under 1,800.
In the one quiet pair the old code held 22,000 and the new all 56,000.

That pair overstates the gain. Three quiet pairs against the baseline, with 4 producers, are in [runs-of-the-first-release.md](runs-of-the-first-release.md#against-the-baseline). The guess was that the baseline would fall behind at
50,000 a second, and it held them for 16 s, on 1.7 of its 2 cores against 1.2. Where each version's limit lies was not measured in turn.

## The default `ordinary_units`

It stays at 5,000,000. That is 58,000 transfers a second, or 65% of the 90,000 above. If no sender is ever seen twice, each transfer
costs 5.5 µs more, which implies a peak near 72,000. A default low enough to cover calls too would put 50,000 transfers a second out of
reach, so calls have a bound of their own: see [effort.md](effort.md).

Since leaders propose only what producers can execute ([rate-among-sixty.md](rate-among-sixty.md)), a larger value is no longer a danger on slow machines. The default still stays: without AVX-512 IFMA, a transfer is
reckoned at 23 µs, which gives the same 58,000. That was not measured again.

## One node, again

One producer on two pinned cores of a Zen 5 under a load of 20, with everything sent to it over HTTP, 50 to a request, for 20 s. One run each, in µs a transfer:

| Offered a second | Version | Checks | API and streams | Inbox | Execution | Log | All | p99 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 50,000 | 0.1.0 | 5.9 | 4.3 | 4.7 | 2.8 | 1.3 | 20.1 | 2.5 s |
| 50,000 | `fa49b82` | 4.4 | 3.3 | 2.9 | 1.0 | 0.1 | 12.4 | 2.2 s |
| 120,000 | `fa49b82` | 5.1 | 2.6 | 3.3 | 1.0 | 0.2 | 12.8 | 2.7 s |

Nothing was refused. Beside them, on two other cores, anvil 1.7.1 was offered 5,000 a second for 60 s and included 3,900, with a p99 of 17 s and 5 GB.
The API and the inbox take 6 µs where 0.15 would do. The pool was not redesigned, since among 60 producers each admits a sixtieth.

## Not tried

Executing batches before the slot would take 0.2 to 0.4 s off the wait, but needs the leader's order to
be known ahead.
