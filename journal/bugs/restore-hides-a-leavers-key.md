# F420: an approver is not told that a leaver's key comes back

**Found by** an independent, model-run test of the treasury.

**How it showed.** A member was removed, and added again at a new address. An old sheet with `--restore` showed the other officer a plain move, and the next dividend went to the lost key.

**Cause.** Such an address is refused as retired, but the register does not hold it so. The review listed only those that the register must restore.

**Fix.** The review lists both kinds, so `approve` shows `bring BACK` and asks. The import's changes are the same.

**Test.** `a_leavers_key_that_goes_to_their_id_again_is_shown_as_brought_back` in `crates/treasury/tests/review.rs`, and `tests/regression/run F420`.
