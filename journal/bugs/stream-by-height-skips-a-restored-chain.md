# F3221: a stream by height skips a restored chain's blocks

**Found by** a model-run test of 0.6.0.

**How it showed.** A program resumed with `after=55` on a chain that was restored to block 10, and never saw the deposit in block 13.

**Cause.** Only a full id was checked.

**Fix.** A bare height above the base of a restart that declared a loss gets 400, unless `timeline=` shows that it was read since. See [heights and timelines](../heights-and-timelines.md).

**Test.** `tests/regression/run F3221`.
