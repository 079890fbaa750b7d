# F53: `backup` skipped a file that gave an error

**Found by** an independent, model-run test of edge cases.

**How it showed.** With `stat` failing on a file of blocks, `backup` exited 0. The restored node lacked blocks that had been final.

**Cause.** `Path::is_file`, `is_dir` and `exists` answer "no" to any error. The lists of files were read with `.ok()` too.

**Fix.** Only a name that has gone since its folder was listed is left out. Any other error, and a link that leads nowhere, fails the backup, which stays marked as unfinished.
Clippy refuses those three methods in every crate.

**Test.** `a_backup_fails_on_a_file_or_folder_that_cannot_be_examined`, and `tests/regression/run F53`.

**Cost.** A disk with a file that cannot be read gives no complete backup. Take it from another node.
