# F241: hung disks look healthy

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** The disks of two of four producers hung, and no block came for 70 s. All four were `healthy`, and both margins said that one more may fail.

**Cause.** A producer was `behind` only once blocks had passed it, and `slow` only once a late vote had arrived. In such a halt neither happens.

**Fix.** Each producer already tells the others how long its unfinished write has lasted. One whose write is over a second old, and already later than a slow vote, is `slow`.

**Test.** `producers_whose_disks_hang_are_left_out_of_the_margins_though_no_block_passes_them` in `crates/sim/tests/cluster/health.rs` fails without the fix.
`tests/regression/run F241` shows margins of -1.

**Cost.** None.
