# F349: a flipped bit is not corrected on a tight disk

**Found by** an independent, model-run test of the changes to history.

**How it showed.** A lone producer with 240 MB free answered 410 for a block of 0.1.0 with one flipped bit in a receipt, until room was made.

**Cause.** The fix of F4 proves a correction by running the chain again, which refuses to write a second state with under 256 MiB free.

**Open.** There was no time. Serving the correction unproved would be F4 again, so the answer should be 503 with the cause. Nothing is lost. `known-bugs/run F349` shows it.
