# F3560: `backup verify` deletes a folder by its name

**Found by** a model-run test of the fixes that followed 0.6.0.

**How it showed.** Verifying a continuous backup deleted an operator's own backup in `/tmp/unpacked-backup-may`. No release had this.

**Cause.** The fix for F3209 took any unlocked folder with that prefix for one that a killed command had left.

**Fix.** A scratch folder gets a mark that holds its own name, and only such a folder is removed. So a copy or a renamed one stays, and so does one that an earlier release left.

**Test.** `backup/verify_deletes_a_folder_by_its_name`, and the unit test in `crates/node/src/backup/scratch.rs`.
