# With `checkpoints` lost, opening the log took quadratic time

**Found by** a model's reading of the code.

**Cause.** Each final block's mark passed over the list of all bodies to drop the old ones, and with no checkpoint none may be dropped. A full window has 262,000 blocks, which makes 3 × 10^10 steps.

**Fix.** The bodies that must stay are kept in a list of their own.

**Test.** None measures the time. `lost_or_spoilt_indexes_and_checkpoints_are_made_again` takes that path.

**Cost.** None.
