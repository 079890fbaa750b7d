# F4: wide damage was "corrected" into a wrong fee

**Found by** the project's own records.

**How it showed.** Four bytes of a receipt that 0.1.0 wrote were changed so that the CRC pointed at one bit. The node served the wrong fee as final. Random damage does that once in 5 million times.

**Cause.** A record of format 1 has only its CRC, and no hash covers an outcome. Checking that it names its own block's transactions leaves the fees unchecked.

**Wrong guess.** A node with peers was first made to take such a correction for damage, and no more. That lost a final block at every real flip where no peer had a copy (F179), which is worse, so it was undone.

**Fix.** A block whose outcome or confirmation was corrected is *doubtful* (`crates/replica/src/archive/doubts.rs`). It is never packed or signed for, its bytes stay, and its segment is fetched from the peers.
If a node that is caught up and linked has asked for 5 s and seen no seal, or is a lone producer, it runs the chain again from its genesis (`rerun.rs`) and takes the outcome that this gives.
The segment is then sealed as usual.

**Second wrong guess.** The only copy was at first served unchecked, on the ground that one flipped bit and its imitation give the same bytes. A model-run review showed that the index by account
already told them apart, and then answered 503 for good.

**Cost.** Such a block waits for the whole chain before it to be run, on a second state, and for 5 s more where there are peers. A node that is cut off does not serve it.

**Left.** Where no peer has the block and an earlier block is gone too, no state is left to run it on, and the correction is served unchecked.
Refusing would lose 5 million sound blocks for each wrong one. The script shows it with `--pruned`.

The same goes for a chain that does not give its roots when run again. The tests' lone home of format 1 is one: it is older than 0.1.0, whose own audit stops at its block 7.

**Tests.** `crates/cli/tests/nodes/corrections.rs`, and `tests/regression/run F4 F179`.

**Since then** what was left open has been fixed by [holders' ranges and an offline restore](../restore.md).

**Third wrong guess.** Release 0.4.0 dropped the second run, and served such receipts with a mark. A case passed only because it accepted a marked false fee.

**Last fix.** No unverified receipt is served. `crates/index/src/rerun.rs` runs the chain from the genesis when a request needs one, keeps the true outcomes by their blocks' hashes, and refuses with 410
where an earlier block cannot be had. That covers receipts that too few producers vouch for as well. The index by account takes its own run's outcome for such a block, where it used to stop.

**Its cost.** The first request waits for the whole chain up to that block, and the node keeps a second state. A node that lacks earlier blocks now refuses every corrected receipt, though nearly all are right.
`/v1/blocks/{height}/packed` still hands the stored bytes to `backup`, which marks them.
