# F319: a running payout is missed once its proposal has lapsed

**Found by** an independent, model-run test of the changes to the treasury.

**How it showed.** A member was moved while a dividend ran that `approve` had begun. A rerun of `dividend` then sent a spare call, whose fee was held, and a dry run passed a grant that had to fail. Nothing was paid twice.

**Cause.** The fix of F264 finds what an `approve` pays among the listed proposals, and a change of the register lapses one whose payout runs on.

**Fix.** The fund's view `order_of` gives any recorded proposal's order. Matching the call against the rerun's own order would have mended the rerun, but not the dry run.

**Test.** `a_payout_is_still_counted_and_followed_when_a_move_has_lapsed_its_proposal` in `crates/cli/tests/nodes/treasury/reruns.rs`, and `tests/regression/run F319`.

**Cost.** One more read while such a payout runs.
