# F2325: a long history jams an undoing

**Found by** an independent, model-run test of refunds in doubt.

**How it showed.** The fifth undoing of the same slip ran out of units, as did each attempt to resume it, so the register stayed half loaded.

**Cause.** To give a leaver's address back the register reads its handovers and the member's moves, while a chunk prepaid a fixed sum.

**Fix.** If a chunk runs out of units, the import sends its chunks again with 4, 16 and then 64 times as many. That costs the fees of the repeats. A limit on what the register reads would have left such addresses retired.

**Test.** [`treasury/long_history_jams_an_undoing`](../../tests/regression/cases/treasury/long_history_jams_an_undoing.py).
