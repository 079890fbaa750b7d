# F2: volume snapshots vote twice

The project's own records admitted it.

**How it shows.** An honest producer on a volume snapshot votes twice. Among an odd number that undid 20 to 24 confirmed blocks, and enough such disks can replace a final one. The only guard is `touch COPY` by hand.

**Cause, as far as known.** Bytes that are written back in place show no sign of being a copy. See [old-disks.md](../old-disks.md).

**Test.** `tests/regression/cases/recovery/snapshots_replace_final_block.py`, which `tests/regression/run F2` runs.

**No fix keeps the other promises.** Take four producers A, B, C and D, and two runs.

| | Run 1 | Run 2 |
| --- | --- | --- |
| at noon | all four lose power | all four lose power, and the volumes of A, B and C are snapshotted |
| until one o'clock | nothing runs | all four run, make block X final, and stop. The three volumes are put back |
| at one o'clock | A, B and C start. D is gone for good | A, B and C start. D is slow to come back |

1. At one o'clock A, B and C have the same inputs in both runs. A snapshot of a volume restores its bytes, inodes and every time stamp, their clocks read the same, and they hear only each other.
2. So whatever program they run, they can do in run 2 all that they do in run 1.
3. In run 1 nobody has lied or lost a byte, and three of four are connected, so blocks must become final with no operator. That is the promise that the chain survives one producer of four.
4. So in run 2 they finalize a block at X's height, and know nothing of X.

The script is these two runs: `--control` restarts the three on their own disks, where they must go on. The same holds for one snapshot among five and a *confirmed* block, with the two who missed that block as its company.

Each way out denies a step.

| Way | Denies | Why it is not taken |
| --- | --- | --- |
| after a majority has restarted, wait for every producer or for `--trust-disk` | 3 | a power cut and one dead machine would halt the chain. Only committees of three pay that, for finality alone |
| a counter that cannot be rolled back, in a TPM or a remote signer | 1 | it is the real cure, and needs hardware or a service that a node cannot count on |
| a copy of the last vote's round outside `data` | 1, if `data` has a volume of its own | the documented home is one folder on one volume |
| the files' change times | 1, for bytes written in place | a real snapshot restores those too |

The first way was built and run. Every record counted as [unproven](../../docs/internals/consensus.md#copies) at every start, which is one condition in `votes.rs`, and needs no new rule of voting.
The script turned clear, since the three waited. But its control never became ready: three sound producers of four made no block. Ten of 203 tests of the simulated cluster failed too. A majority
that is connected must advance every computation, so it was undone.

A milder form would let them confirm blocks and hold back only finality. It was not built. Their confirm votes would make anchors above X, so a new rule would have to give those up when D returns. And
after a power cut, one dead machine of 60 would stop finality until an operator acts, while snapshots of all four would still replace X.

The last two would turn the script clear, which writes into the files under `data`, and would leave the bug. So it stays open, and an operator who restores a snapshot must create `data/chain/COPY`.

**Since then.** The third way was built, with the mark outside the whole home: see [marks-and-one-verdict.md](../marks-and-one-verdict.md). `recovery/volume_snapshots_on_two_devices.py` puts back a real image of the homes' volume, and fails without it.

**What no design can fix** is the same two runs where *everything* that the three machines store is put back, the marks included. Step 1 then holds again, whatever a node writes and wherever on its
machine. Only something outside the machines differs: D, which step 3 forbids waiting for, or a counter in hardware or a service. So a quorum of whole machines that is rolled back is in the
[fault model](../../docs/internals/consensus.md#what-no-node-can-notice). The product refuses wherever it can tell: a producer that sees a vote of its own which it lacks stops voting and recovers, and nodes that meet
both histories stop. The script's `--machine` shows the limit.
