# F1230: producers are ready without their share

**Found by** an independent, model-run test of the follower tree and catching up.

**How it showed.** Producers that are fetching their share from an archive two levels down are ready, and call it missing.

Every producer has lost its pieces. The only archive hangs below another follower, which tells the producers
that it leads to an archive, but not what that holds. So while they fetch the segments from it, they answer
200 for health, and list those blocks as `missing`, which is the manual's sign for `history forget`.

With --control the follower between them is an archive too.

**Cause,** from reading the code. A status carries only the relay's own holdings.

**Fix.** A node's status now includes the wholes of the archives below it. A producer passes on only the blocks, and only of old segments that are not shared, since its other claims are counted as copies.

**Test.** [`backup/producers_are_ready_without_their_share`](../../tests/regression/cases/backup/producers_are_ready_without_their_share.py).
