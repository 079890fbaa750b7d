# F179: a flipped bit loses the only copy

**Found by** an independent, model-run test of the disks, backups and history.

**How it showed.** One flipped bit in a receipt of format 1 lost a final block, where no peer had another copy.

**Cause.** A fix for F4 refused the correction on any node that has peers.

**Fix.** That fix is undone.

**Test.** `a_flipped_bit_in_an_outcome_of_format_1_is_given_only_with_a_mark` in `crates/store/src/log/read.rs`, and `tests/regression/run F179`.

**Cost.** That opened F4 again, until its second fix.
