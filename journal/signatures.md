# Checking signatures

## The problem

Every producer checks every transaction's signature. At 16 to 22 µs each, 50,000 a second would take
0.8 to 1.1 of a producer's two cores before it executed anything.

## Options

`experiments/signatures` checks 16,384 signatures by distinct keys, from their bytes. These are
microseconds a signature, best and worst of three, on one core of an AMD EPYC with AVX-512 IFMA that
other work was sharing.

| Batch | zebra, AVX2 | zebra, AVX-512 | commonware, portable | commonware, AVX-512 |
| --- | --- | --- | --- | --- |
| 1 | 45 to 48 | 28 to 30 | 59 to 60 | 19 |
| 2 | 38 to 41 | 29 to 31 | 98 to 130 | 37 to 40 |
| 4 | 29 to 31 | 19 to 20 | 81 to 84 | 20 to 21 |
| 8 | 26 to 30 | 16 to 17 | 33 to 57 | 10 to 11 |
| 64 | 22 to 23 | 18 | 31 to 44 | 5.7 to 5.9 |
| 1,024 | 17 | 12 | 20 to 27 | 4.0 to 4.5 |

At 50,000 a second over 60 producers, a batch holds about 80 transactions, so the row for 64
counted until a node began to check many batches together (`throughput.md`).

## Choice

A node uses commonware when the processor has AVX-512 IFMA, and zebra otherwise. Fewer than four
signatures are checked one by one. Zebra's own AVX-512 back end lost twice: it is three times slower
at 64, and it needs a compiler flag that `cargo install` would not pass.

Two libraries must agree on every input, or the chain splits by processor. Both follow ZIP-215, and
tests hold both to it: all 196 pairs of small-order encodings, points of mixed order, scalars past
the group order, bytes that are no point, and two errors that cancel in a plain sum. Commonware
signs under a length-prefixed namespace, so the signed message was given that shape from the start.

## Processors without AVX-512

The choice above made no difference to a whole node when that was first timed, because the machine was a
Zen 3, which has no AVX-512. The table's last column applies only where `/proc/cpuinfo` lists
`avx512ifma`. On the Zen 3, commonware's portable code took 41 µs in batches of 16 against zebra's 24, so
falling back is right.

For such processors the batch equation is now written out over curve25519-dalek, so that decoded keys
can be kept: zebra's interface takes only their bytes. Zebra still checks single signatures, and the
same tests hold the equation to ZIP-215. `cargo run --release -p marrowgate-types --example signatures`
gave these µs on the Zen 3, in one run:

| Group | New keys | Keys seen before |
| --- | --- | --- |
| 1 | 42.7 | 42.6 |
| 64 | 23.3 | 18.0 |
| 512 | 23.3 | 14.2 |
| 2,048 | 18.3 | 12.8 |

The 23.3 at 512 is out of line and was not looked into.

## Groups across links

On a busy Zen 5, a signature took 20 µs alone, 6 to 8 in groups of 64, 4.4 to 6 at 512, 3.8 to 4.4 at 4,000 and 4.8 to 5.6 at 8,000. We expected 2.1 in large groups, and never saw it on these machines.
So groups are of 4,096 at most, and a peer's batch waits up to 50 ms for others unless the slot is near. A batch that is fetched while it is also on its way is checked once.
Among 60 machines, checks fell from 8.7 µs a transfer to 5.2.

## Sharing out the checks

That was still half of a producer's time. The options were to stay there, to put certificates of checks into blocks, or to let producers take each other's word.
The last changes no block and no voting rule, so the model is as it was. A producer checks a batch unless 22 of 60 have said that they did, and nothing waits for word that may not come.

Both designs were in one binary (`process.check_every_signature`). These are 60 machines at 120,000 a second for 40 s, from a standing start, one run each:

| | Everybody checks | 22 vouch |
| --- | --- | --- |
| signatures spared | | 44% |
| cores: checks; the whole node | 0.62; 1.25 | 0.37; 1.01 |
| a block's execution, on the clock | 423 ms | 325 ms |
| p99, from 20 to 30 s | 3.5 s | 3.1 s |
| p99, whole run | 4.7 s | 7.7 s |

The whole run was worse with word, because of its first 10 s. Sixty authors who began together each took itself for the only busy one and sent pieces, and their windows then stayed shut.
They now begin with whole batches. The ceiling on what is spared is 55%, since 27 check at once. It is less because all check what comes near a slot.
Overloaded producers are late with their word, so at 250,000 offered only a fifth was spared: it helps least when it is needed most.

With 19 producers paused, neither design holds 120,000. Everybody checking gave a p99 of 16 s and gaps of 2.9 s. Word gave **31 s**, gaps of 4.1 s and 84,000 final a second. Neither had a violation.
That is one run each, of different builds and 40 minutes apart, so it does not show that word is the cause. It has not been ruled out.

**The price is in the fault model.** A forged transaction took a majority of liars, and now takes 22, who could already make two blocks final. `audit` finds it afterwards.
The first version asked only for the overlap of two final quorums. A review showed that this is one producer if the quorum is lowered to a majority, so it is now over a third in any case.

### Why it was taken out

It was made [off by default](bugs/shared-checks-by-default.md), and even then every new message between producers had to be ordered behind the batches that awaited word, which
[a flush was not](bugs/flush-overtakes-its-cancels.md). Its gain was a quarter of a core at 120,000 a second, and least under overload or faults. Checking everything allows about 500,000 a second
on two cores, which is twice the target. The code is in [experiments/shared-checks](../experiments/shared-checks/README.md).

## What it costs

Commonware calls this crate alpha, so its version is pinned exactly. Its processor detection needs
its `std` feature, which brings in aws-lc and blst, neither of which is used: a clean build of the
experiment took 160 processor-seconds.

## A wrong guess

The first run turned default features off to avoid those dependencies, and showed commonware losing
at every size. That is the "portable" column: without `std` it never looks at the processor.
