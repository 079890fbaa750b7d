# What a start may conclude from finding nothing

In 0.4.0 a start drew three conclusions from an absence. No mark meant no rollback, no block among the running nodes meant no chain, and no other producer
in the genesis meant nobody to dial. Each lost final blocks.

## A mark that is gone

A missing mark could count as a sign of an old disk. Then every chain in containers without a volume for marks would stop at a restart of all, and its operators would learn
to pass `--trust-disk` by habit. So it makes the record *unproven*, which consensus already had. Such a producer goes on once it has recovered, or once every other has answered.

That alone protects no lone producer, and no chain whose producers are all rolled back. So an unproven producer also seeks the chain among followers, as one on `--trust-disk` does.
A certificate with a vote that it lacks then shows its disk to be old.

Only data that has had a mark can miss it. The note of that is a file of its own, so the vote record keeps the format of 0.4.0. The doubt is not saved when the disk is judged.
Otherwise `chain restart plan` without the node's `--marks` would spoil a sound disk in the middle of an emergency.

A folder of marks on a tmpfs or an overlay is refused only while the data has no block. `init` and `genesis join` cannot check it, since they need not run where the node does,
and refusing later would stop chains at an upgrade.

## No blocks

Keeping the latest handovers beside the key would tell an empty founder that its chain has grown. But they are lost with the machine, and would make a change that
a restore has given up permanent. Instead, `--trust-disk` no longer goes on from block 0, which needs no memory at all. `--from-genesis` does that.
A late first start needs it too, since a home that has never voted cannot be told from a copy that was made before the chain began.
