# F2394: district is taken for a count

**Found by** an independent, model-run test of sheets and reruns.

**How it showed.** A list of candidates had a blank row between districts, and district 1 had two names. The first candidate of district 2 was refused as a count.

**Cause.** The fix of F2335 judged each row alone, and so took any figure that equals the count of the rows above for that count.

**Fix.** Notes and counts are judged once all rows are read. A figure that the next row shares begins a group. A district with one candidate can still be refused, and the message says what to delete.

**Test.** [`cells/district_is_taken_for_a_count`](../../known-bugs/cases/cells/district_is_taken_for_a_count.py).
