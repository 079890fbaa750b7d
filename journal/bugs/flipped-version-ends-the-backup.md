# F1642: flipped version ends the backup

**Found by** an independent, model-run test of the second fixes of recovery and backups.

**How it showed.** One bit flips in the newest manifest of a continuous backup, in the digit of its version. That is read
before the checksum, so the manifest counts as one of another release and is not passed over. The node
backs up no more blocks, though sound manifests and every parcel are there. With --control the bit flips
in the middle of the manifest.

**Cause,** from reading the code. The manifest passes for a later release's, and not for damaged.

**Fix.** The checksum of every version after the first covers the version too. A manifest whose checksum is that of another known version than it names is damaged, and is passed over.

**Test.** [`recovery/flipped_version_ends_the_backup`](../../tests/regression/cases/recovery/flipped_version_ends_the_backup.py), and `a_later_version_is_told_from_a_damaged_digit`.
