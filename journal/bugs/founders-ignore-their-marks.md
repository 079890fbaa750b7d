# F2001: restored founders go on without the producers that have joined

**Found by** the project's own records, which admitted it.

**How it showed.** Two founders were restored from a backup of before two more producers joined. With `--trust-disk` and the newcomers out of reach, they replaced final blocks.

**Cause.** A mark showed only the epoch, and only a lone producer waited for that.

**Fix.** A mark also says how many keys have ever had a seat. A producer that knows fewer waits, until it learns of them or is given `--ignore-followers`.
Waiting at any later epoch was set aside: a restore from before a change of the price leaves the same producers, whose loss `--trust-disk` already vouches for.

**Cost.** Two bytes in each mark. Release 0.4.0 reads such a mark as none, and its own marks do not have the count.

**Test.** [`recovery/founders_ignore_their_marks`](../../tests/regression/cases/recovery/founders_ignore_their_marks.py).
