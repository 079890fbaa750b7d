# W6: checks that CI does not run

**Found by** the project's own records.

**How it showed.** CI runs neither the larger model checks, the test of 3,000 nodes nor the planted bugs, and none had been run on this release.

| Check | Result |
| --- | --- |
| the eight larger model checks | all pass, with the change to pacing of [F36](neighbouring-liars-and-twins.md). They took 12 minutes on six busy cores |
| 3,000 nodes | passes at `83aedcc`, in 44 s |
| `crates/consensus/plant.sh` | all 16 are caught at `83aedcc`, after two were mended |
| `crates/sim/plant.sh` | all 21 are caught, after five were mended. Thirteen were run at `83aedcc`, and eight with the [strict checks](simulators-loosened-checks.md) |

**Cause of the failures.** The scripts had fallen behind the code. `floor`, `thin-recovery`, `unsynced-vote`, `unsynced-final` and `skipped-replay` no longer found their lines, and `early-write` and `stale-feed` no longer compiled.
`unsynced-vote` also stopped the chain in so many seeds that the sweep ended before `DoubleVote` had fired, which it does in seed 154. The script now sweeps on until the checker that it names has fired, or 400 seeds have failed.

**What is left.** They are still run by hand, so the scripts can fall behind again. Together they took over half an hour on six busy cores.
