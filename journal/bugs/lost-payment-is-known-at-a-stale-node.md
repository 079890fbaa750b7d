# F3521: a stale node gives verdicts from lost blocks

**Found by** a model-run test of the fix of F3216.

**How it showed.** Without `until`, the same follower called a lost payment `known`, and refused with `nonce_used` one that the chain had since paid.

**Cause.** The first fix of F3216 covered statuses, and not verdicts.

**Fix.** `known`, `nonce_used` and `expired` become `in_doubt` too.

**Test.** `tests/regression/run F3521`.
