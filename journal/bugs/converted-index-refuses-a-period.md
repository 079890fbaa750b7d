# F1649: converted index refuses a period

**Found by** an independent, model-run test of the conversion of an index.

**How it showed.** A converted index cannot give a history from a time, even one long after its gap.

An archive of 0.4.0 gives up a segment in the middle of its chain, and is upgraded. The conversion writes no
stamps. So the search for `from_time` reads blocks, and fails once its halving meets a given-up one, although
the time that was asked for lies after the upgrade. With --control no segment is lost.

**Cause,** from reading the code. The conversion stores no times for old blocks.

**Fix.** The conversion stamps every block that it can read, and takes a lost block's time from its lines. The search goes by the next stamp where there is none.

**Test.** [`backup/converted_index_refuses_a_period`](../../tests/regression/cases/backup/converted_index_refuses_a_period.py).
