# F380: a follower with a gap in its log keeps `lacking_segments` above 0

**Found by** an independent, model-run test of the changes to history. The fix of F348 caused it.

**How it shows.** A follower that synced a state once under 0.1.0 has old blocks that no producer has, and a gap after them. Every producer counts a segment as lacking for good.

**Cause.** Only the follower's first block is looked at, and a salvage cannot cross the gap.

**Why it is open.** A gate that stays shut loses nothing, and F348 lost blocks, so that fix stays. There was no time to have a follower name its gaps.

**Test.** `tests/regression/run F380`.

**Since then** what was left open has been fixed by [holders' ranges and an offline restore](../restore.md).
