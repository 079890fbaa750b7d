# F148: a refilled key was told that it cannot pay

**Found by** an independent, model-run test of clients' records.

**How it showed.** A follower that was a block behind refused a key as `cannot_pay`, though that block had ended its pending
payment and left it enough.

**Cause.** The fix of F15 asked whether the balance had risen by what was lacking, and ignored the reserve that the block had
freed.

**Fix.** A refusal stands only if the balance is unchanged, or is too low by itself. A block that ends a pending transaction takes
its fee, so it changes the balance. Any other answer is `not_ready`, and the sender's retry is judged anew.

**Test.** `a_refusal_stands_unless_a_block_may_have_brought_or_freed_enough` in `crates/http/src/submit/funds.rs`. The script
shows it on a lagging follower.

**Cost, and what is left.** A block that pays a key exactly what it takes from it, fees included, is still missed. That refusal
has a `retry_after_ms`.
