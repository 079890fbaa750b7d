# F2394: district is taken for a count

**Found by** an independent, model-run test of sheets and reruns.

**How it showed.** A list of candidates had a blank row between districts, and district 1 had two names. The first candidate of district 2 was refused as a count.

**Cause.** The fix of F2335 judged each row alone, and so took any figure that equals the count of the rows above for that count.

**Fix.** [The guess is gone, and the file needs its count](../files-come-with-counts.md). Before that: A figure that the next row shared was taken to begin a group, but that let [two equal counts](two-equal-counts-stand.md) stand for election, so it was undone.

**Test.** [`treasury/district_is_taken_for_a_count`](../../tests/regression/cases/treasury/district_is_taken_for_a_count.py).
