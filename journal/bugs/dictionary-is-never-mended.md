# F404: a damaged file of an archive's dictionary was never mended

**Found by** an independent, model-run test of history, backups and restores.

**How it showed.** A damaged `addresses-D-N` was passed over for its twin, with no word in the log. The twin was from then on the only copy.

**Cause.** Loading took the first of the two that could be read.

**Fix.** It reads both, and writes one again from the other, with a warning. Damage to the dictionary that is in memory is met only when that is next loaded, as after a restart.

**Cost.** A dictionary's files are read twice.

**Tests.** `either_twin_is_made_again_from_the_other_when_they_are_read` in `crates/replica/src/archive/dictionary.rs`, and `tests/regression/run F404`.
