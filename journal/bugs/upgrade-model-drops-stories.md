# W3: upgrade model drops stories

**Found by** the project's own records.

**How it showed.** The model of the upgrade dropped every story that the faults of 0.1.0 spoiled, which hid F9 to F11.

**Cause.** `is_past_mending` was widened in commit fe44b8e.

**Fix and test.** It is gone. After the upgrade a person in doubt must have their own row or none, and the model upgrades from both releases.

`tests/model/heritage.rs` drops no step, and crosses both releases with corrected and reused ids. It demands that nobody has another's
row, except in the stories of [F200](reused-id-after-a-move.md), which it names exactly.

**What is left.** In the stories of approvals and votes, a step before the upgrade is still dropped if the old contracts run it wrongly. No story moves a member back to an address in doubt, or votes with a key that has two possible voters.

**Since rules 4.** No step is dropped. See [Calls that carry their context](../calls-with-context.md).
