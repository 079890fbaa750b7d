# A stop was reported between the chain's view and its index (F674)

After a change from 5 s blocks to 100 ms, the status said "the chain has stopped" for a moment. The test of that last long slot caught it once, at four times the load that the machine had cores for.

The time since the last block came from the index, and the time allowed for the next one came from the replica's view. When the first short block had reached the view but not yet the index,
5 s were held against a limit of 3. Both now come from the block that the index has reached.

The gap is usually well under a millisecond, so the test shows the fault only by luck. It could not be made to fail at will.
