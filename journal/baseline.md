# The baseline

Commit `60cea14` is the first that did the whole main job: one transaction pays 400,000 members on a
running cluster, and the tests of cuts, failures and the tally pass. Later versions are measured
against it, so this command line and its result fields stay:

```sh
cargo run --release -- bench scenarios/payout.toml --json
```

The scenario has 4 producers with 250 ms blocks, 2,000 transactions a second, one payout to 400,000,
and a producer killed midway.

## On separate machines

Four producers on four virtual machines of 2 AMD EPYC cores each, the bench on a fifth, with `--api`.
One run; producer 3 was killed in mid-payout and started again 5 s later.

| Figure | Value |
| --- | --- |
| `p50_ms`, `p99_ms`, `max_ms` | 181, 339, 376 |
| `worst_window_p99_ms` | 342 |
| `final_per_s` | 1,991 |
| `payout_blocks` | 302, for 3,000,173 units, in 75.4 s |
| steps added by each producer | 77, 77, 77, 70 |
| each node | 0.17 to 0.22 cores, 326 to 384 MB |
| `violations` | 0 |

An earlier run on those machines failed its last check: the producer never came back. Its home had
been copied there and the power cut before the copy was synced, so its key file was empty. The node
said so and refused to start. Copy a home, then `sync`.

## Just before it

These two runs were made at `ff71b7c`, ten minutes of commits earlier, on a machine shared with builds.

| Run | Result |
| --- | --- |
| `demo` held to 2 cores | 110 s in all, 302 blocks, no violation |
| `bench scenarios/tally.toml` | 400,000 signed votes; the tally was exact, and took 1,399,350 units over 141 blocks |

## Release 0.1.0 against its successor

`7e425a6` and `6818a40` ran in turn, three times each, with no warm-up. All nodes and the bench were on one 32-core AMD EPYC (family 25, no AVX-512 IFMA) that ran
nothing else, and were not pinned to cores. Each commit was built with `cargo build --release -p marrowgate`, and ran its own `marrowgate bench FILE --json` on these two files.

```toml
seed = 1
duration = "50s"
network = { producers = 4, settings = ["process.threads=2"] }
load = { senders = 20_000, accounts = 40_000, rate = 2_000, calls = 0.1, burst = 2.0, reads = 200 }
payout = { at = "10s" }
computations = { count = 499, heap_bytes = 2_000_000, pages_per_step = 32 }
```

```toml
seed = 1
duration = "15s"
network = { producers = 4, settings = ["process.threads=2"] }
load = { senders = 20_000, accounts = 400_000, rate = 50_000, open_accounts = true, request_size = 50 }
```

The day is too short for its payout to land, so the bench cancels it. It has no crowd of waiting calls, no rush and no fault. No run had a violation or a refusal.
The runs are in their order, and a range is over the four nodes.

| The day | p50; p99; worst 10 s, ms | Longest gap, ms | Cores | Resident, MB | With set-up and checks, s |
| --- | --- | --- | --- | --- | --- |
| `7e425a6` | 1,114; 2,095; 2,127 | 2,030 | 0.52 to 0.53 | 480 to 496 | 86 |
| `6818a40` | 1,113; 2,107; **3,374** | 2,016 | 0.47 to 0.48 | 403 to 439 | 71 |
| `7e425a6` | 1,112; 2,095; 2,147 | 2,019 | 0.46 to 0.47 | 455 to 474 | 85 |
| `6818a40` | 1,116; 2,115; **3,347** | 2,022 | 0.49 to 0.50 | 407 to 428 | 71 |
| `7e425a6` | 1,108; 2,090; 2,117 | 2,023 | 0.43 | 445 to 478 | 85 |
| `6818a40` | 1,112; 2,112; **3,365** | 2,017 | 0.46 to 0.47 | 419 to 446 | 71 |

| The transfers | p50; p99; worst 10 s, ms | Final a second | Cores | µs for each: mean cores over 50,000 | Resident, MB |
| --- | --- | --- | --- | --- | --- |
| `7e425a6` | 1,423; 2,382; 2,390 | 46,691 | 1.28 to 1.30 | 25.8 | 462 to 502 |
| `6818a40` | 1,419; 2,380; 2,386 | 46,683 | 1.30 to 1.33 | 26.3 | 478 to 516 |
| `7e425a6` | 1,459; 2,430; 2,438 | 46,587 | 1.31 to 1.36 | 26.7 | 466 to 496 |
| `6818a40` | 1,395; 2,355; 2,372 | 46,750 | 1.23 to 1.25 | 24.9 | 470 to 514 |
| `7e425a6` | 1,400; 2,363; 2,380 | 46,707 | 1.23 to 1.26 | 24.9 | 458 to 507 |
| `6818a40` | 1,388; 2,345; 2,352 | 46,735 | 1.23 to 1.26 | 24.9 | 458 to 541 |

**The start of the day got worse, by 1.2 s in every run.** The worst 10 s were always the first. [A longer first run](fair-shares.md#a-longer-first-run) lets a block start about 130 computations
where it started 500, so the suspicion was that short calls wait behind the starts. Four runs of the first 14 s without the payout, side by side on a busy machine, agree. No profile was taken.

| One run each | Worst 10 s, ms |
| --- | --- |
| `7e425a6` | 2,174 |
| `e57b29a` | 3,415 |
| a later development build | 3,306 |
| the same with `calls = 0.0` | 2,168 |

The whole day at `e57b29a`, through one of 60 producers, had no wait over 2,987 ms. Why its start was spared is not known.

The day's p99 is also 17 ms worse, and the largest node holds 3% more memory at 50,000 a second. The day takes 8% less memory, though its computations start later and so have had fewer steps.
The differences in processor time are smaller than those between runs of one commit.

## The second alternation

`7e425a6` and `87418a7` ran in turn, three times each, with no warm-up, on the same kind of machine, built and run as above. This time each of the 4 producers was pinned to two cores
with `taskset -apc`, a second after it started, and the bench had four others. So these figures are not to be set against those above. No run that gave a report had a violation.

There were two series. The first ran three things side by side, on separate cores but with one disk and one memory: the day and then the transfers, a larger day, and thin links.
It showed more processor time for the day, but the neighbours' work differed between the commits. So the second ran the day and the transfers alone, and [the release](runs-of-later-releases.md#against-release-010) quoted that one.

| The day | Commit | p50; p99; worst 10 s; longest, ms | Cores | Resident, MB | Node 0 sent, kB/s |
| --- | --- | --- | --- | --- | --- |
| side by side | `7e425a6` | 1,120; 2,101; 2,120; 2,194 | 0.47 to 0.48 | 473 to 505 | 271 |
| | `87418a7` | 1,114; 2,097; 2,142; 2,214 | 0.50 to 0.53 | 365 to 391 | 197 |
| | `7e425a6` | 1,112; 2,092; 2,121; 2,176 | 0.37 to 0.38 | 453 to 479 | 270 |
| | `87418a7` | 1,106; 2,086; 2,093; 2,131 | 0.46 to 0.47 | 374 to 380 | 198 |
| | `7e425a6` | 1,108; 2,087; 2,094; 2,135 | 0.37 | 454 to 479 | 272 |
| | `87418a7` | 1,109; 2,090; 2,102; 2,155 | 0.47 to 0.48 | 378 to 404 | 198 |
| alone | `7e425a6` | 1,117; 2,098; 2,122; 2,199 | 0.43 to 0.44 | 476 to 497 | 272 |
| | `87418a7` | 1,098; 2,080; 2,094; 2,157 | 0.41 | 362 to 393 | 199 |
| | `7e425a6` | 1,111; 2,093; 2,128; 2,192 | 0.37 to 0.38 | 453 to 467 | 271 |
| | `87418a7` | 1,101; 2,083; 2,098; 2,156 | 0.43 to 0.44 | 371 to 380 | 200 |
| | `7e425a6` | 1,110; 2,095; 2,163; 2,217 | 0.36 to 0.37 | 446 to 476 | 271 |
| | `87418a7` | 1,099; 2,081; 2,092; 2,145 | 0.42 to 0.43 | 367 to 397 | 198 |

| The transfers | Commit | p50; p99; worst 10 s, ms | Final a second | Refused as full | Cores | Resident, MB | Node 0 sent, kB/s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| side by side | `7e425a6` | 1,545; 2,548; 2,566 | 46,665 | 0 | 1.19 to 1.21 | 451 to 505 | 6,345 |
| | `87418a7` | 1,370; 2,347; 2,363 | 46,987 | **6,650** | 1.18 to 1.19 | 433 to 478 | 4,516 |
| | `7e425a6` | 1,515; 2,497; 2,513 | 46,610 | 0 | 1.15 to 1.18 | 460 to 522 | 6,377 |
| | `87418a7` | 1,349; 2,313; 2,322 | 46,919 | 0 | 1.16 to 1.18 | 410 to 448 | 4,494 |
| | `7e425a6` | 1,484; 2,452; 2,463 | 46,636 | 0 | 1.09 to 1.12 | 478 to 538 | 6,371 |
| | `87418a7` | 1,316; 2,272; 2,284 | 46,890 | **1,450** | 1.04 to 1.06 | 425 to 454 | 4,513 |
| alone | `7e425a6` | 1,552; 2,521; 2,533 | 46,680 | 0 | 1.23 to 1.25 | 473 to 505 | 6,343 |
| | `87418a7` | 1,332; 2,291; 2,299 | 46,910 | **2,050** | 1.08 to 1.12 | 420 to 445 | 4,489 |
| | `7e425a6` | 1,546; 2,544; 2,554 | 46,753 | 0 | 1.18 to 1.23 | 473 to 504 | 6,328 |
| | `87418a7` | 1,345; 2,315; 2,328 | 46,893 | 0 | 1.16 to 1.17 | 408 to 455 | 4,511 |
| | `7e425a6` | 1,515; 2,501; 2,517 | 46,683 | 0 | 1.16 to 1.18 | 463 to 498 | 6,285 |
| | `87418a7` | 1,333; 2,291; 2,303 | 46,954 | **1,950** | 1.12 to 1.15 | 432 to 470 | 4,488 |

The slow start of the day is gone, the day takes 17% less memory, and the transfers' p99 is about 200 ms better. **Two things got worse**, and no profile was taken of either:

- The day took more processor time in five pairs of six. At the median it is 14% more alone, and 28% side by side. The release itself varies by 18% between runs alone, so the size is uncertain.
- Four runs of the transfers in six had refusals, of up to 0.9%, on nodes that used 1.2 of their 2 cores. The release had none. No other load had any.

### Thin links

Both commits ran under the newer one's script, as `scenarios/ordinary-links BINARY FILE 12 20 --json`, with the nodes and the bench on 9 cores. The kernel had no netem, so the links had their cap and loss but no delay.

```toml
seed = 1
duration = "40s"
network = { producers = 12 }
load = { senders = 2_000, rate = 2_000, calls = 0.1, burst = 2.0 }
```

| Commit | p50; p99; worst 10 s; longest, ms | Final a second | Longest gap, ms | The producer that took the load: cores; MB; kB/s sent |
| --- | --- | --- | --- | --- |
| `7e425a6` | 71,359; 90,880; 91,223; 91,547 | 635 | 2,927 | 0.61; 194; 7,391 |
| `87418a7` | 1,322; 2,420; 2,575; 2,859 | 1,910 | 2,060 | 0.66; 124; 459 |
| `7e425a6` | 37,666; 111,749; 112,105; 112,331 | 613 | 3,948 | 0.63; 205; 7,194 |
| `87418a7` | 1,337; 2,525; 2,742; 3,041 | 1,910 | 2,047 | 0.63; 136; 459 |
| `7e425a6` | 51,772; 117,127; 117,480; 117,757 | 599 | 3,487 | 0.66; 197; 7,360 |
| `87418a7` | 1,316; 2,377; 2,476; 2,668 | 1,911 | 2,017 | 0.64; 121; 458 |

The bytes are the node's own count. The release's is three times what the link carries, so it must count what was queued. Its second run printed its whole report, and then met the limit of 205 s before the script had ended.
The bench knew only that one producer, so it checked every answer there, and did not compare the other eleven's roots.

### A larger day, which gave no comparison

This is the day with `accounts = 400_000`, `duration = "90s"` and `waiting = { calls = 50_000, at = "30s", over = "10s", release = "55s" }`, and three cores for the bench. The limit of 210 s was a wrong guess:
it ended all three runs of the release before they had reported, with the payout still advancing. That says nothing of its waits. `87418a7` took 121 to 124 s with set-up and checks.

| `87418a7` | p50; p99; worst 10 s; longest, ms | Cores | Resident, MB |
| --- | --- | --- | --- |
| run 1 | 1,136; 2,162; 2,484; 2,545 | 0.50 to 0.51 | 660 to 683 |
| run 2 | 1,131; 2,130; 2,313; 2,440 | 0.49 to 0.50 | 744 to 767 |
| run 3 | 1,125; 2,121; 2,287; 2,342 | 0.46 to 0.47 | 641 to 650 |

The worst 10 s were the first each time.
