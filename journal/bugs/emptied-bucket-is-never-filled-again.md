# F2131: an emptied bucket is never filled again

**Found by** an independent, model-run test of upgrades and backups.

**How it showed.** The node refused its bucket for good, for a parcel that it had just put there.

**Cause.** A parcel is put before the manifest is looked for. F1264 guarded only folders, and any such guard races with the emptying.

**Fix.** A backup may begin among the objects of an earlier one, once the last block that they prove is seen to be the node's own. They are then treated as under damaged manifests (F2063).

**Test.** [`backup/emptied_bucket_is_never_filled_again`](../../tests/regression/cases/backup/emptied_bucket_is_never_filled_again.py).

**Cost, and what is left.** The history is then sent as a repair, which a restart begins anew.
