# F3288: one needed laggard halves the chain's rate

**Found by** a model-run test of 0.6.0. It is the large day's spell with 19 producers cut off.

**How it showed.** Seven producers carried 10,000 transactions a second, and one ran blocks too slowly, though it logged each in time. Once two others were cut off, up to half of the load was refused, and senders waited 19 to 40 s.

**Cause.** There were two brakes. From five blocks behind, the laggard's capacity to *run* blocks bounded them in full. And the authors' windows waited for its acknowledgements, which followed its check of every signature.

**Fix.** A laggard reports what it can log, and leaves signatures to the majority. See [brakes that outlast their reason](../brakes.md#a-needed-laggard).

**Test.** [`limits/needed_laggard_throttles_chain`](../../tests/regression/cases/limits/needed_laggard_throttles_chain.py), and `slow_processors.rs` in `crates/sim/tests/backlogs`, where 9,250 of 16,000 payments were refused without the fix.
