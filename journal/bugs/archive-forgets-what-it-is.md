# F54: an upgraded archive forgot what it was

**Found by** independent, model-run tests of edge cases and of the operators' steps.

**How it showed.** An upgraded archive became a plain node when `FORMAT` was lost or flipped, a `stat` failed, or its disk was replaced. It then deleted the only copy of old blocks.

**Cause.** The fact rested on two bytes, was kept only under `data`, and was read with `exists`.

**Fix.** Any one of four signs is enough: `FORMAT`, a log that begins with a record of format 1, the mark, which now also lies beside `data`, and the remark that 0.1.0 wrote into `settings.toml`, which is what an operator puts back on a new disk.
Writing `archive = true` into the settings was dropped: they may be read-only, and the saved copy would lack it.

**Test.** `each_sign_of_format_1_is_enough_and_outlasts_the_loss_of_the_data`, and `tests/regression/run F54`.

**Cost.** A newer node that was given a settings file of 0.1.0 becomes an archive, unless it sets `chain.archive` or `chain.keep_blocks`.

**Left.** A home with settings of its operator's own writing, which is lost whole, leaves no sign. It needs `chain.archive = true`.
