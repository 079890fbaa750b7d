# F2227: refill stops at a gap for good

**Found by** an independent, model-run test of the fixes of backups and of the console.

**How it showed.** A backup that is refilled stops for good at blocks that are gone, even once they have been given up.

A node has lost an old segment, and its bucket's server gets a new disk. The node begins again after the one
parcel that it has put since, with a manifest that promises every block from 1. It sends the old ones up to
the gap. The operator gives the gap up, as the manual says. But no manifest ever admits it, and the blocks
after it are never sent, even after a restart. The metric stays 0, `verify` fails, and a restore lacks blocks
that the node had all along. With --control the gap is given up before the bucket is emptied.

**Cause.** continuous/claim.rs `of_parcels` copies the given-up blocks into the manifest's holes only once. Later only the sender adds holes, and only ahead of itself. scrubber.rs `mend` ends its `while let Some(..) = packer.pack(..)` at the first block that is gone or given up, so it neither sends the rest of that range nor hands over a hole. The metric stays 0 and `verify` fails for good, even after restarts, and a restore lacks all blocks from the gap to the emptying (65 to 474, where 65 to 128 were gone). A lost parcel whose blocks are given up afterwards also keeps the metric at 0 (run, with the older binary too).

**Fix.** The scrubber passes over a block that is given up, as the sender does, sends the rest, and hands the sender the hole for the next manifest.
A lost parcel whose blocks are given up leaves the manifest.

**Cost.** A damaged parcel that is still there may be the last trace of its blocks, so it is never deleted. The backup then counts as damaged until the operator deletes it.

**Test.** [`backup/refill_stops_at_a_gap_for_good`](../../tests/regression/cases/backup/refill_stops_at_a_gap_for_good.py).
