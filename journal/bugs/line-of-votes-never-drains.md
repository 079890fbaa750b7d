# F3285: after one pause, a contract's queue never drains

**Found by** a model-run test of 0.6.0.

**How it showed.** A producer with half a core ran 4,000 votes a second, each in its own block. After a pause of 8 s every vote was parked, and a minute later 31,000 to 139,000 still waited.

**Cause.** In the large profile new calls have over 1 s of a block's effort, and queues as little as 0.2 s. A call that found a queue was parked, and its share was lost. Rules 2 and 3 had passed that share on, and rules 4 dropped that with the other work after a block's transactions.

**Fix.** Under rules 7 the next block runs one more call of that queue, ahead of its slot, with the effort that the new calls left. See [brakes that outlast their reason](../brakes.md#queues). A chain on rules 6 keeps the fault until it moves.

**Test.** [`limits/line_of_votes_never_drains`](../../tests/regression/cases/limits/line_of_votes_never_drains.py), and `a_line_that_a_burst_has_left_drains_under_the_load_that_needed_none` in the ledger, which also shows the queue growing under rules 6.
