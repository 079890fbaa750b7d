# The runs of the first release

These are all the figures of release 0.1.0 (`7e425a6`), with their methods, as it published them. "Now" and the present tense mean that release.
[docs/performance.md](../docs/performance.md) has today's.

## Dividend day

`marrowgate bench scenarios/dividend-day.toml --api ...`, whole runs of 28 minutes. Each of the 60 producers had a virtual machine of 2 AMD EPYC cores.
Their traffic passed through tunnels, and such machines differ in speed by up to a factor of two. The three sites had 20 producers each, and round trips of
40, 60 and 90 ms. The bench ran at the first site, and its trips to the others are inside the waits. Throughout the payout 1,007 MB were frozen.

| Figure | Aim | One site | Three sites | One site, no kill |
| --- | --- | --- | --- | --- |
| commit | | `29e7f02` | `3688ca9` | `2964714` |
| p99 from due to final, of 3.4 million transactions, ms | 2,300; over three sites 2,500 | **2,216** | **2,319** | 2,162 |
| p50; longest | | 1,194; 3,003 | 1,311; 3,055 | 1,173; 2,703 |
| p99 of the worst 10 s | 3,000 | 2,806 | 2,878 | 2,480 |
| p99 of the senders who had a call waiting | | 2,217 | 2,319 | 2,161 |
| longest gap between blocks, ms | 3,000 | 2,604 | 2,553 | 2,150 |
| the payout among 499 other computations, blocks | 830 | 799 | 799 | 799 |
| longest gap between one computation's steps, blocks | 20 | 20 | 20 | 20 |
| 50,000 waiting calls, none refused or dropped: from the unlock until all are final, s | 30 | 9.9 | 9.9 | 10.1 |
| cores of a producer's process | 0.5 | 0.14 to 0.25 | 0.14 to 0.26 | 0.16 to 0.24 |
| its most resident memory, MB | 700 | 614 to 661 | 619 to 674 | 626 to 700 |
| its disk at the end, on one to three sampled, GB | 8 | 2.7 to 3.2 | 2.9 to 3.0 | 3.2 |
| back in service after a restart, s | 10 | 2.8 | 2.6 | |
| back in service from an empty disk, s | 60 | | 21.4 | 11.2 |
| violations, in 400,000 balances, 338,000 reads and every root | 0 | 0 | 0 | 0 |

In the first two runs a leader was killed just before its slot, as the members rushed to spend. That is their worst 10 s and their longest gap.
A producer sends about 385 kB/s. The cores leave out the tunnels: with those and the host's own work, the busiest machines took 0.6 to 0.8 cores.

## An hour's soak

`marrowgate bench scenarios/soak.toml`: the same load on 4 producers that keep 300 blocks, all on one 32-core AMD EPYC that was busy with
other work. One run at `29e7f02`, of 7,218,674 transactions. Memory and disk were sampled each minute.

| Figure | Measured |
| --- | --- |
| wait: p99, worst 10 s, longest | 2,113; 2,245; 2,324 ms |
| a producer's memory, from the ninth minute | 489 to 615 MiB, with no trend |
| its disk, from then on | 1,781 to 2,434 MiB, with no trend |
| violations | 0 |

## Transactions a second

`marrowgate bench scenarios/rate.toml --api ...` at `3688ca9`: 60 producers, each on a virtual machine of 2 AMD EPYC cores with AVX-512, at one site,
with a payout running. One run of 5 minutes.

| Offered a second | Final | p50, p99, longest | Worst 10 s | Longest gap | Cores | Resident | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 50,000 | all 15,000,750 | 1,717; 2,910; 3,917 ms | 3,217 ms | 2,212 ms | 0.86; at most 1.13 | at most 766 MB | 0 |

In the rest of this section each producer has 2 cores of a 32-core AMD EPYC virtual machine (Zen 3, no AVX-512) that ran only the benchmark. There are
400,000 accounts, 20,000 senders and 50 transfers a request. Every balance was checked, with no violation. Runs are short, and
all but the first row are one run each.

```sh
scenarios/measure target/release/marrowgate 0 scenarios/one-node.toml --rate 56000 --duration 30s
scenarios/measure target/release/marrowgate 0 scenarios/rate.toml --producers 10 --duration 30s
scenarios/measure target/release/marrowgate 0 scenarios/overload.toml --set ordinary_units=9000000 --rate 140000 --duration 24s
```

| Network | Offered a second | Result | p99 to final | Longest gap between blocks | Cores | Resident |
| --- | --- | --- | --- | --- | --- | --- |
| 1 producer, three runs | 56,000 | all held | 2.5 to 2.6 s | 2.1 to 2.3 s | 1.35 to 1.45 | 638 to 646 MB |
| 10 producers, a payout running | 50,000 | all held | 2.7 s | 2.1 s | 1.4 | 690 MB |
| 1 producer with larger blocks, past what its cores hold | 140,000 | 83,000 final a second; the rest refused | 3.2 s | 2.1 s | 2.0 | 850 MB |

The first row is at `d7eaf99`. In turn with it, `0ab65dd` held the same rate, with a p99 of 2.4 to 2.7 s on 1.31 to 1.48 cores.

Beside three earlier runs of that row, on 2 other cores, anvil 1.7.1 held 5,000 transfers a second twice (p99 3.2 and 3.3 s), and fell behind at
6,000 (p99 12.9 s). In two more runs, on a host that was short of processors, the node held 46,000 and 51,000 with a p99 of 8 s, and anvil under 1,800.

Signatures are about two thirds of the cost: 13 µs each, or 18 for a sender who is not among the 65,536 recent ones.

## Overload

`scenarios/overload.toml` offers 116,000 transfers a second to one producer on 2 cores, whose blocks hold 58,100 a second. It kept 30 blocks. The rest of the
32-core AMD EPYC was busy with other work. The excess was refused, and every balance was right.

| A run of | Final a second | p50, p99, longest | Longest gap between blocks | Cores | Most resident |
| --- | --- | --- | --- | --- | --- |
| 8 minutes | 57,884 | 2.5; 4.1; 5.5 s | 2.5 s | 0.91 | 963 MB |
| 12 minutes | 57,842 | 2.5; 4.3; 5.1 s | 2.9 s | 0.99 | 1,051 MB |
| 10 minutes, with allocations counted | 57,825 | 2.5; 4.0; 5.2 s | 2.7 s | 0.82 | 938 MB |

| MB, at the most in minute | 1 | 2 | 4 | 6 | 8 | 10 | 12 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| resident, in the first run | 862 | 899 | 919 | 918 | 927 | | |
| resident, in the second run | 892 | 916 | 913 | 922 | 946 | 972 | 1,005 |
| resident, in the third run | 846 | 891 | 918 | 924 | 898 | 931 | |
| allocated, in the third, over the last 40 s | | 700 | 695 | 698 | 688 | 719 | |

What the node has allocated is level from the second minute. What is resident levelled off in two runs, and rose by 100 MB in the second, while the machine's load was 35 to 45.

## Against the baseline

`cargo build --release -q`, then `target/release/marrowgate bench scenarios/payout.toml --json`, at `60cea14` and `d7eaf99` in turn, with no warm-up.
All nodes and the bench ran on one 32-core AMD EPYC virtual machine (family 25, model 1, no AVX-512 IFMA) that ran nothing else. The scenario file is the same in both.

| Figure, in runs 1; 2; 3 | Baseline | `d7eaf99` |
| --- | --- | --- |
| p50, ms | 192; 191; 191 | 192; 194; 192 |
| p99, ms | 330; 329; 329 | 329; 331; 330 |
| longest wait, ms | 512; 511; 341 | 515; 504; 490 |
| p99 of the worst 10 s, ms | 332; 332; 331 | 330; 333; **382** |
| longest gap between blocks, ms | 259; 256; 262 | 257; 258; **410** |
| final a second | 1,991; 1,990; 1,990 | 1,990; 1,990; 1,991 |
| the payout's blocks | 302; 302; 302 | 302; 302; 302 |
| cores, busiest node | 0.175; 0.174; 0.175 | 0.157; 0.181; 0.163 |
| resident, largest node, MB | 380; 367; 375 | **405; 408; 407** |
| resident, the other three, MB | 309 to 362; 311 to 357; 314 to 361 | 304 to 354; 313 to 340; 316 to 345 |
| the killed producer is back in service after, s | 0.57; 0.52; 0.57 | **0.83; 0.88; 0.68** |
| p99 of a node's lag in announcing a final block, s | 2.3; 2.3; 2.4 | **3.1; 3.1; 2.5** |
| setting up, nearly all of it loading members, s | 22; 22; 22 | **123; 123; 123** |
| the whole run, s | 103; 103; 103 | **204; 205; 204** |
| the whole run, processor seconds | 141; 137; 141 | **172; 189; 174** |
| violations | 0; 0; 0 | 0; 0; 0 |

[journal/baseline.md](baseline.md) describes the baseline. Once the load begins, the two are equally fast: the median p99 is 329 and 330 ms, and the payout takes 75 to 76 s.

Several things got worse. Loading the members takes 5.6 times as long, because a block's calls are now [bounded](effort.md). That doubles the whole run, which
also takes 23% more processor time. The largest node holds 9% more memory, and the killed producer takes about 0.3 s longer to come back; the causes of these two were not looked for.
One run had a gap of 410 ms. The baseline had none here, but it had one of 400 ms in three earlier runs.

Little got better at this load. The second largest node holds 4% less memory (medians 361 and 345 MB). A node's median processor time under the load is 7% lower, but one run was above all of the baseline's, so that is no sure gain.

The rate was compared at `60cea14` and `a782c86`, in turn, three times each, on the same kind of machine. Each of 4 producers had 2 cores:
`scenarios/measure target/release/marrowgate 0 scenarios/transfers.toml --rate R --duration 16s`, with the later commit's script and scenario.
The two rates ran side by side. In every run all transfers became final, none was refused, and there was no violation.

| Offered a second | Version | Cores, busiest node | p99, ms | Longest gap | Resident, largest node, MB |
| --- | --- | --- | --- | --- | --- |
| 12,000 | baseline | 0.51; 0.52; 0.53 | 2,179; 2,167; 2,174 | 2,061; 2,021; 2,023 | 513; 564; 535 |
| 12,000 | `a782c86` | 0.46; 0.44; 0.47 | 2,172; 2,161; 2,178 | 2,026; 2,018; 2,010 | 409; 384; 434 |
| 50,000 | baseline | 1.68; 1.67; 1.72 | 2,793; 2,665; 2,712 | 2,275; 2,109; 2,111 | 604; 607; 586 |
| 50,000 | `a782c86` | 1.23; 1.17; 1.26 | 2,515; 2,465; 2,538 | 2,073; 2,074; 2,073 | 520; 482; 513 |

Both hold 50,000 a second in runs this short. The later version does it with 27% less processor time, and a p99 that is 200 ms lower.

## The interpreter

One core of a 32-core AMD EPYC (Zen 5) that was busy with other work. Ranges are over three runs.

`cargo run --profile fastest -p marrowgate-vm --example kernels` runs compiled programs, metered and
in least steps, in turn with wasmi 2.0.6 uncut, and checks every answer.

| Kernels | Time over wasmi's with fuel | Without fuel | Worst kernel, without fuel |
| --- | --- | --- | --- |
| 8 held out (Rust, C, AssemblyScript) | 1.04 to 1.06 | 1.10 to 1.13 | 1.41 |
| 5 used while building it | 1.04 to 1.09 | 1.13 to 1.20 | 1.52 |

They take 0.3 to 0.9 ns a fuel. `cargo run --release -p marrowgate-vm --example prices` gives the rest:

| What | Time |
| --- | --- |
| a short call, start included | 0.7 to 0.8 µs |
| thaw, 100 fuel and freeze, with 1.5 MiB of saved pages | 1.2 to 1.3 µs |
| loading a compiled module / the slowest shape tried | 20 / 51 ns a byte |
| the median of 52 kinds of operation | 0.5 to 0.8 ns a fuel |
| a chain of `popcnt` | 3.6 to 4.4 ns a fuel |
| a chain of loads scattered over 2 MiB | 5 to 7 ns a fuel; 66 in one run |
| 100,000 instructions in a random order, nine kinds | 3.7 to 8.4 ns a fuel |

The last three rows are the only ones above 3 times the median. They miss that aim by up to 13 times, so a block counts all instructions at 9 ns a fuel.

## The slowest blocks

`scenarios/flood target/release/marrowgate 8` holds 4 producers to 2 cores each. For 40 s one client offers 8,000 calls a second of the slowest code known,
and 2,000 ordinary transactions a second go on, a tenth of them calls. These are three runs each, in turn, on a 32-core AMD EPYC (Zen 5) under a load of 40 to 50
from other work, which shared those cores. There was no violation.

| Nodes | Longest gap between blocks, s | Ordinary p50, s | p99, s |
| --- | --- | --- | --- |
| `0ab65dd`, which had no bound on [effort](../docs/internals/ledger.md#effort) | 25.9; 40.7; 39.5 | 21.4; 25.0; 24.9 | 32.9; 40.7; 39.4 |
| with it: a block in every slot | 3.2; 3.6; 3.1 | 1.9; 2.0; 1.8 | 3.3; 3.7; 3.4 |
| with it, on a 32-core AMD EPYC (Zen 3) that ran nothing else | 2.7; 2.8; 2.8 | 1.6; 1.5; 1.5 | 2.9; 3.0; 3.0 |

`cargo run --release -p marrowgate-ledger --example worst` fills five blocks with each of 25 kinds of traffic, and times their execution, steps and hashing.
The aim is 1,333 ms. The quiet figures are from three runs on the Zen 3, with each kind on 2 cores of its own and ten running at once. The busy ones
are from one run on 8 cores of the Zen 5 that were also compiling, and the kinds left out took at most 1,189 ms there.

| Blocks full of | Quiet: medians / worst, ms | Busy: median / worst |
| --- | --- | --- |
| calls of code in a random order, the two slowest of ten kinds | 690 to 811 / 848 | 1,087 / **1,650** |
| such calls in 25 modules, among transfers | 570 to 676 / 1,035 | 874 / 989 |
| calls that write new keys | 413 to 432 / 517 | 490 / 585 |
| calls that read 5 million keys, which the cache cannot hold | 511 to 592 / 788 | 1,174 / **1,767** |
| calls that write them | 639 to 862 / 966 | **1,373 / 1,988** |
| the least calls, to 50,000 contracts | 451 to 668 / 679 | 1,000 / 1,243 |
| cancels in the middle of a line | 404 to 446 / 470 | 530 / 739 |
| deployments of the largest module | 353 to 473 / 528 | 302 / 309 |
| the slowest steps, calls and transfers at once | 902 to 982 / 1,095 | 1,083 / **1,534** |

Keys that are read from a disk, and not from the system's cache of it, were not tried. The bound costs honest calls too. At the default genesis, `treasury create` with
400,000 members took 120 s on 4 producers in one run: 61 blocks, each in one round and of 190 ms on average.

## Consensus, in virtual time

`cargo test -p marrowgate-consensus --test committee -- --nocapture` runs the real state machine for
60 producers with 2 s slots. Links take 1 to 20 ms, a sync 1 to 6 ms and a block 5 ms. Signatures
cost nothing, so these figures show the protocol alone and do not depend on the hardware.

| Case | Result |
| --- | --- |
| a healthy slot | 10,679 messages |
| 29 stopped | a block in each of 70 slots, confirmed within 100 ms of the slot's start |
| 29 killed, links of 20 to 46 ms, 24 runs | longest gap 2.64 s |
| the leader dies on its turn | another proposes 500 to 600 ms into the slot |
| 29 stopped, and a third of all messages lost | 29 blocks in 30 slots, in one run |
| 19 withhold proposals or votes | 56 to 60 final blocks in 60 slots; longest gap 11.3 s if they are neighbours, 2.5 s if not |

## Millions of members

`scenarios/measure target/release/marrowgate 0 scenarios/ten-million.toml` holds each of 4 producers to 2 cores. Blocks come every second, `block_units` is a million,
and 2,000 transactions a second go on beside the payout. The machine was a 32-core AMD EPYC (Zen 5) under a load of 7 to 28. Every balance was checked, with no violation.

| | With `accounts = 400_000`, three runs | 10 million, one run |
| --- | --- | --- |
| loading the members | 25 s | 9 minutes |
| a block before the payout, ms | 11; 11; 10 | 12 |
| a block once all is folded and saved, ms | 34; 19; 27 | 45 |
| a block's step, ahead of the slot, ms | 153; 121; 133 | 249 |
| processor time from the call to the checkpoint of the last credit, less the traffic's | 2.1; 2.1; 4.3 s | 58 s |
| from the call to final | 3.8 s | 77 s |
| p99, ms | 1,113; 1,094; 1,113 | 1,587 |
| p99 of the worst 10 s, ms | 1,139; 1,103; 1,129 | 3,442 |
| longest gap between blocks, ms | 1,040; 1,022; 1,033 | 1,054 |
| most resident, MB | 421; 419; 432 | 949 |
| most disk, MiB | 322; 317; 307 | 3,440 |

The worst 10 s at 10 million were the first, and the bench itself was up to 3 s late in sending. The processor times hold the rush to spend, which weighs far more in the
smaller runs, so the next table is the fair comparison.

`cargo run --release -p marrowgate-treasury --example members -- MEMBERS FOLDER` pays a dividend with no network, and counts checkpoints and pruning. These are three runs on
2 cores of a quiet 32-core AMD EPYC (Zen 3), in turn with the code before `291d00c`, whose medians are in brackets.

| | 400,000 members | 10 million | Ratio of medians |
| --- | --- | --- | --- |
| processor time for each member paid, µs | 2.68; 2.46; 2.38 (3.16) | 2.89; 2.81; 2.61 (3.58) | 1.1 |
| a block of 4,000 transfers between uniform accounts, ms | 24; 22; 22 (26) | 58; 58; 56 (57) | **2.6** |
| its processor time, with checkpoints and pruning, ms | 47; 42; 43 (50) | 159; 155; 150 (153) | **3.6** |

Uniform transfers miss the aim of twice: [journal/state-store.md](state-store.md#still-missed) has the profile.

With the default `block_units`, a payout to 400,000 spans 302 blocks. From the call to the checkpoint of the last credit it costs a node 1.1, 0.9 and 1.6 processor seconds more than
idling does (`scenarios/measure` on `scenarios/payout-cost.toml`, three runs on the Zen 5). With a million and 2 s blocks (`scenarios/fast-payout.toml`) it is final 7.8 s after the call,
and p99 is 2,117 to 2,145 ms, in three runs.

## Waiting calls

`scenarios/measure target/release/marrowgate 0 scenarios/waiting.toml`: as it is, with `calls = 50_000`, and without `[waiting]`. Each of
4 producers has 2 cores, and 2,000 transactions a second go on for 3 minutes. The three networks ran side by side on a 32-core AMD EPYC that ran
nothing else, three times, and changed cores each time. No call was refused or dropped, and there was no violation.

| Three runs | Alone | With 50,000 calls sent in 10 s | With 500,000 |
| --- | --- | --- | --- |
| p99, ms | 2,097; 2,091; 2,098 | 2,101; 2,095; 2,099 | 2,202; 2,155; 2,163 |
| over alone | | 0.2; 0.2; 0.0% | **5.0**; 3.1; 3.1% |
| p99 of the senders who had a call waiting | | 2,113; 2,101; 2,099 | 2,205; 2,158; 2,166 |
| over alone | | 0.8; 0.5; 0.0% | **5.2**; 3.2; 3.2% |
| p99 of the worst 10 s | 2,117; 2,101; 2,129 | 2,201; 2,143; 2,137 | 2,253; 2,199; 2,222 |
| longest gap between blocks, at most | 2,081 | 2,094 | 2,088 |
| from the first call being due until all are parked | | 12 s | 86 s |
| from the unlock until all are final | | 10 s | 102 s |
| most resident, MB | 183 | 221 | 694 |

The aim is 5%, and the first run with 500,000 is just past it. A block parks about 12,000 calls, which makes it final about 100 ms later.
It releases about 10,000 ahead of its slot, in 110 to 130 ms.

## The state store

`cargo run --release -p marrowgate-state --example state_bench -- frozen` runs 40 steps a block over memories of 2 MiB, beside
checkpoints and pruning, and checks every page of a synced copy. These are single runs on a 32-core AMD EPYC under a load of 35 to 60.

| Each step rewrites | Hashing a block, median / worst ms | Loading and staging, median / worst ms | Peak resident, MiB |
| --- | --- | --- | --- |
| 32 pages, with 500 memories (`--blocks 300`) | 4.7 / 39 | 18 / 66 | 259 |
| all 512, with 200 (`--pages 512 --memories 200 --blocks 20`) | 32 / 50 | 180 / 295 | 320 |
| 32, with the packs dropped from the system's cache ten times a second | 5.1 / 36 | 242 / 657 | 184 |

With a gigabyte frozen, a restart of the store takes 0.1 s, and a sync with no network 6.3 s. Steps run ahead of the slot, so they
delay a block only if they take nearly all of it.

## The ledger

`cargo run --release -p marrowgate-ledger --example blocks -- ACCOUNTS` executes and hashes blocks, with the state on disk behind a node's
cache, and no signatures or network. Senders and recipients are uniform, which is the worst case for a large state. These are medians of
single runs on a 32-core AMD EPYC (Zen 5). The transfers ran on 2 cores under a load of 8, and the rest under one of 25 to 60, where times are up to twice those of a quiet machine.

| Block, ms | 400,000 accounts | 10 million |
| --- | --- | --- |
| 4,000 transfers | 25 | 62 |
| 100,000 transfers | 177 | 1,165 |
| 10,000 calls that do nothing | 72 | |
| parking 10,000 calls, in a line of 50,000 / of 500,000 | 72 / 113 | |

The landing block is timed 21 times, in turn with its neighbours. All that it adds is ahead of the slot.

| 4,000 transfers, ms | Alone | With a step | With the landing | Over alone |
| --- | --- | --- | --- | --- |
| a payout to 400,000 | 58 | 69 | 66 | 14% |
| a payout to 4 million | 89 | 97 | 105 | 18% |
| 24 or 25 of 499 payouts land together, 400,000 accounts | 49 | 51 | 53 | 9% |
| the same, 4 million accounts | 84 | 91 | 96 | 15% |

`--example host_prices` gives the time of each host call for its fuel. The median of 23 cases is 1.0 ns. The slowest are a write that an iterator
forces into the tree at once, at 3.4, and the same 500 branches deep, at 3.0.

## The API

One producer with 2 s blocks and `process.threads = 2`, on a 32-core AMD EPYC under a load of 70 to
170 from other work. `cargo run --release -p marrowgate-client --example bulk -- API KEY_FILE 400000`
checks every answer. These are from one run.

| 400,000 transfers from one key | Time |
| --- | --- |
| signing, on one core | 8.4 s |
| sending them and seeing all final | 9.1 s |
| reading every balance at one height | 0.56 s |
| reading every outcome | 2.2 s |
| one status, median and worst of 200 | 0.7 and 45 ms |

The receipt index takes 0.03 to 0.04 cores at 50,000 transactions a second, and 32 bytes of disk for
each (`experiments/receipt-index`).

## The treasury

`cargo run --release -p marrowgate-treasury --example costs` gives these for 400,000 members with
8-byte ids. They are the same on every machine.

| Call | Units | Blocks, alone |
| --- | --- | --- |
| a dividend | 2,999,313 | 302 |
| a grant | 2,832,081 | 285 |
| a tally in which everyone voted | 1,398,488 | 141 |
| a vote | 48 | 1 |
| a withdrawal | 85 | 1 |
| an import's chunk of five members | 217 | 1 |

## The command line

4 producers held to 2 cores each, with 2 s blocks, on a 32-core AMD EPYC (Zen 5) under a load of 10 to 27 from other work.
Against `marrowgate devnet --producers 4 --set block_units=1000000`, with no other traffic and new random sheets. Times include starting the command.
Every row of each dry run and export, and each member read, matched amounts worked out separately from the sheet.

| Command | Runs | 1,000 members | 400,000 |
| --- | --- | --- | --- |
| `treasury create`, until final | 1 | 9.7 s | 65 s (nodes sharing 16 cores, under a load of 30) |
| `treasury import` (1% changed, 0.25% replaced), until final | 1 | 6.0 s | 9.5 s |
| `treasury dividend --dry-run` | 3 | 16 to 29 ms | 1.8 to 2.1 s |
| `treasury dividend`, until final | 1 | 3.9 s | 7.2 s |
| `treasury export` | 3 | 19 to 28 ms | 2.0 to 2.2 s |
| `treasury statement`, median / worst | 50 | 15 / 24 ms | 14 / 37 ms |
| `contract view REGISTER member`, median / worst | 50 | 9 / 16 ms | 9 / 12 ms |
| `balance --genesis`, with its proof, median / worst | 50 | 9 / 13 ms | 9 / 23 ms |
| `audit`, on 4 cores (213 and 81,209 transactions) | 3 | 47 to 53 ms | 10.7 to 11.4 s |
| a producer killed, from its start until ready | 3 | 0.5 s | 1.1 to 1.2 s |
| an empty follower, until ready | 3 | 0.07 to 0.09 s | **11.2**, 0.6 and 0.8 s |

The slow follower joined before the first checkpoint, at block 64, and replayed the whole load. The other two fetched the state.
After the runs below, at 573,905 transactions, an audit took 18.1 to 18.7 s, a restart 0.5 to 1.2 s and an empty follower 1.4 to 1.6 s.

## Each interface

`marrowgate devnet --producers 4 --set block_units=1000000 --setting process.threads=2`, with nodes and clients on 16 cores of a 32-core AMD EPYC
(Zen 5) under a load of 40 to 60 from other work. The sheets are random, with ids of 7 to 63 bytes that are mostly not ASCII. Every answer was checked.

```sh
cargo run --release -p marrowgate-treasury --example timings -- API KEY_FILE MEMBERS   # the Rust client
scenarios/time-http API TREASURY paid                                                 # JSON over HTTP, from Python
marrowgate treasury ballot tally TREASURY --id spare
```

| Work | Interface | Runs | 613 members | 523,111 |
| --- | --- | --- | --- | --- |
| create, until final | Rust | 1 | 9.4 s | **97 s** |
| import with 1% of the addresses changed | Rust | 1 | 6.0 s | 11.8 s |
| dividend | Rust | 1 | 4.0 s | 10.0 s |
| five in six members vote | Rust | 2 | 2.0 s | 42 to 44 s |
| tally, until final | Rust; command | 1 each | 4.0; 2.4 s | 5.9; 4.5 s |
| export | Rust | 3 | 16 to 20 ms | 3.2 to 3.9 s |
| | command | 3 | 41 to 61 ms | 3.9 to 4.2 s |
| | HTTP | 3 | 6 to 8 ms | 7.0 to 7.1 s |
| a member's view, median / worst | Rust | 200 | 4.0 / 13 ms | 3.9 / 175 ms |
| | HTTP | 200 | 1.4 / 7.7 ms | 1.3 / 5.6 ms |
| a statement | Rust | 200 | 8.0 / 28 ms | 8.0 / 21 ms |
| | HTTP | 200 | 1.3 / 6.1 ms | 1.3 / 6.7 ms |
| a balance's proof | Rust, verified | 200 | 0.2 / 6.3 ms | 0.3 / 6.5 ms |
| | HTTP, compared with `/v1/balances` | 200 | 0.7 / 5.0 ms | 0.3 / 4.5 ms |

Sending is bound by blocks, and not by the interface, so it was not timed in plain HTTP: a block took about 2,060 of these chunks. Views run at the lowest priority, so
their times follow the machine's load: in another run the Rust client's median view took 0.6 ms, and its export 2.4 to 2.6 s.

That run's chain had 982,000 transactions, nearly all of them calls. An audit took 54 to 58 s, mostly in executing them on one core. An empty follower
was ready in 2.0 to 2.7 s, and again 0.13 to 0.17 s after a restart.

## A rolling restart

Four producers and a follower, set up as [separate operators](../docs/tasks/operator.md#2-start-a-network-with-other-operators) on that machine, took 2,000 transfers a second for a minute from
`marrowgate bench --api`. The producers got SIGTERM and were started again in turn, one every 3 s or so, 12 times in all. In one run no slot was lost, the longest gap between blocks
was 2,033 ms, p99 was 2,107 ms and the longest wait 7.8 s, with no violation.

## Reads beside traffic

On that network of 400,000, `marrowgate bench --api` sent 2,000 transfers a second for 40 s (20,000 accounts, 2,000 senders), in turn alone and
beside three looping clients for each node: one of exports, one of views, and one of simulations of the whole dividend.

| Three runs | p50, ms | p99 | Worst 10 s | Cores a node |
| --- | --- | --- | --- | --- |
| alone | 1,108; 1,100; 1,189 | 2,101; 2,096; 2,326 | 2,111; 2,108; 2,423 | 0.11 to 0.14 |
| beside them | 1,132; 1,119; 1,120 | 2,123; 2,118; 2,116 | 2,142; 2,130; 2,122 | 1.31 to 1.48 |

The median p99 moves by 17 ms, or 0.8%. The third run alone had a gap of 2.3 s between blocks, whose cause was not found.
All 211 exports, 1,310 simulations and 11,489 views were right. Their medians were 2.4 to 2.7 s (6.2 at worst), 0.41 to 0.43 s and 14 to 16 ms.

## A node's process

All nodes on one 32-core AMD EPYC that was busy with other work, started with `marrowgate devnet --producers N --followers M`, at 2 s
blocks. The load is `marrowgate bench --api ... --rate R` on `scenarios/transfers.toml` with 20,000 accounts and 2,000 senders.

| Network | Cores for each node | Resident |
| --- | --- | --- |
| 60 producers, idle | 0.03 | 47 to 60 MB |
| 60 producers, 2,000 transfers a second | 0.10 | 116 to 148 MB |
| 300 idle followers of 4 producers | 0.004 | 37 to 44 MB |

## Followers

`marrowgate bench scenarios/followers.toml --api ...` on virtual machines of AMD EPYC cores, one run each. 2,000 transactions a second go to all nodes by
turns, a payout runs, and then a fifth of the followers' machines fall silent at once. The size of the payout and the length of each run are as shown. The smaller payouts had `block_units` at 20,000 and 15,000.

| | Aim | 3,000 nodes | 960 nodes | 414 nodes |
| --- | --- | --- | --- | --- |
| machines | 1,000 | **765** | 100 | 54 |
| producers | | 60, on 2 cores each | 10, two to a machine | 14, on 2 cores each |
| followers to a machine | | 4 or 5, mostly on 1 core | 10, on 1 core | 10, on 2 cores |
| members paid; length of the load | | 40,000; 70 s | 100,000; 4 minutes | 400,000; 4 minutes |
| violations, in every balance and every node's root at every block | 0 | 0 | 0 | 0 |
| lag behind the producers: p50, p99, ms | p99 1,000 | 131; **377** | 484; **1,095** | 294; 701 |
| after the loss, the rest are current: p99, the last, ms | 6,000 | 3,047; **7,325** | 3,151; 3,338 | 2,581; 2,584 |
| a follower's cores, median; most resident, MB | | 0.026; 143 | 0.030; 208 | 0.045; 393 |
| longest gap between blocks, ms | | 2,221 | 2,086 | 2,037 |
| a sender's wait: p50, p99, longest, s | | 1.3; 7.3; 17.4 | 1.7; 6.5; 17.7 | 1.4; 3.2; 15.6 |

The long waits are those of senders whose node fell silent: they take up to 15 s to give up on it. With 3,000 nodes, the last survivor missed the aim of three slots.

| 60 producers on the same machines | A producer's cores, median | It sends, kB/s |
| --- | --- | --- |
| alone, paying 400,000 in a run of 4 minutes | 0.127 | 368 |
| with those 2,940 followers | 0.103 | **699** |

Bytes miss the aim of 10%, because each producer feeds one follower a copy of all batches. Processor time falls because followers take most of the requests, and here also
because the state is smaller. On one machine and with equal states, ten producers took 0.078 to 0.089 cores alone and 0.067 to 0.071 with 24 followers, in three runs.
With all load sent to 4 producers, followers added up to 6%.

**For 10,000 nodes**, which have not been run as real processes, these figures imply a deeper tree and no more work for any node. A producer still
feeds one follower, and a relay at most eight, which took 3.1 MB/s. The lag of the 3,000 was 0.38 s over three or four levels, so a full fourth should leave it well under a second.
In virtual time (the command below, with 9,940 followers and quick dials) they form four levels in 3.9 s, and recover from losing a fifth in 1.8 s. But that loss leaves 14% of them
five to ten levels deep, which would add to their lag.

The `tree` example, then in `marrowgate-replica` and now in the simulator, runs 60 producers and 2,940 followers in virtual
time, with empty blocks and trips of 5 ms:

| A dial takes | Seeds | Levels | The last has joined after | A fifth lost: p99; the last is current after |
| --- | --- | --- | --- | --- |
| 40 ms | 1 | 4 | 3.0 s | 1.6 s; 1.8 s |
| up to 2 s | 1 to 4 | 5 | 22 to 39 s | 1.6 s; 1.7 to 2.3 s |
| up to 5 s | 1, 2 | 5 | 33, 35 s | 1.6 s; 3.0, 4.1 s |

## Coming back

`marrowgate bench scenarios/faults/catch-up.toml`: 400,000 accounts and 2,000 transfers a second, all
nodes on one 32-core AMD EPYC that was busy with other work. One run.

| A node that | Is ready and current after |
| --- | --- |
| restarts | 1.9 s |
| restarts after 60 s away | 1.5 s |
| has lost its disk (a producer, a follower) | 0.6 s, 0.7 s |

In `scenarios/faults/no-finality.toml`, an empty follower joins 4,300 light blocks after the last final one
in 1.8 s.

Without finality, three of five producers confirmed 5,195 blocks of 50 ms with a million transfers among 2,000 accounts, and each held
between 81 and 106 MB throughout. A node keeps about 320 bytes for each block above the last final one, which is 14 MB a day at 2 s blocks
([journal/memory.md](memory.md)).
