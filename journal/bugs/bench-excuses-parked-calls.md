# W4: bench excuses parked calls

**Found by** the project's own records.

**How it showed.** The bench excused ordinary calls that were parked when computations started, and retried transfers that were refused.

**Cause.** It was loosened when such calls were parked, and its retries hid F8.

**Fix and test.** Both are gone, and it counts a refused transaction that lands. With 499 computations at slots of 200 and 50 ms none was parked.

**What is left.** The scenarios of 60 producers have not been run with the strict bench.
