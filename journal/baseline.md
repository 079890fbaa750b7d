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
