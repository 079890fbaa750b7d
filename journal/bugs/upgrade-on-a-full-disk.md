# F28: an upgrade on a full disk left a home that nothing could run

**Found by** the project's own records, and an independent, model-run test of the operators' steps.

**How it showed.** The new release converted the home, ran out of room at every start, and 0.1.0 then refused the home. Also, producers that had pruned under 0.1.0 keep `lacking_segments` above 0 for ever.

**Cause.** Nothing checked for room. A file of the old log goes only when all its segments are sealed, and an archive deletes nothing at all.

**Fix.** Before it changes anything, the node works out the room that the move needs, from the log's size, its largest segment, the receipt index and the settings. If that is lacking it says how much, and exits with status 1.

**Wrong guess.** The first estimate took a step to be one file of 64 MB, packed to 70%. The script's 170 MB are calls that do not pack, nearly all in one segment, and the move failed in the room that it had asked for.
The segments' ends now come from the old index, and the packing from the number of receipts.

**Tests.** `an_upgrade_that_the_disk_has_no_room_for_changes_nothing`, the tests of `crates/node/src/home/room.rs`, and `tests/regression/run F28`. Two scripts demanded that the move succeed in no room.
They now also accept a refusal that leaves the home to 0.1.0, if the room that it asks for then gets it through.

**Cost.** The estimate errs high, so some full disks that would just have got through are refused. It does not count a long absence, whose blocks need room too.

**The segments that most producers had deleted** rested on the disks that kept them. Their blocks are proved by their hashes, but their receipts by nothing,
and letting the others seal one producer's word would let one liar give every node false receipts. The others now [salvage](follower-backup-restores-nothing.md) them, which computes the receipts anew.
So a producer that had pruned gets its share of that history, and needs the room for it. `tests/regression/cases/upgrade/upgrade_lacks_for_ever.py --blocks` shows it.

**Left.** If every node had deleted block 1, the chain cannot be run again, and nothing can prove what one producer says of the later blocks that only it kept.
Those are [counted apart](pruned-producer-unready-at-every-start.md), and last as long as that disk, as they did under 0.1.0. The script shows it with `--all`.

**Since then** what was left open has been fixed by [holders' ranges and an offline restore](../restore.md).

**Open again.** Before 0.6.0 the case with `--all` failed twice, and once more with the binary of 0.5.0. CI does not run it.
On 0.6.0 the blocks are in fact sealed and shared out, and another producer gave a block's `/raw` after the only holder had been killed.
What the case asks for is `/v1/blocks/H`, which needs the receipts. The others hold those as unverified, and cannot compute them again without block 1, so only the first holder serves them.
