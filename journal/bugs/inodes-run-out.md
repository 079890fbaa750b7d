# F67: inodes ran out with no warning

**Found by** an independent, model-run test of edge cases.

**How it showed.** A producer stopped on a disk with most of its bytes free. It had not warned, and the remedy that it named, a lower `chain.keep_blocks`, did not help.

**Cause.** Every 64 blocks leave two files for good, and the node watched only bytes.

**Fix.** It watches inodes by the same rules, and also warns below 10,000, which is a week at 2 s blocks. The warning and the error name the remedy that works.

**Test.** `a_warning_is_due_when_few_files_are_left_unless_they_have_no_limit`, and `tests/regression/run F67`.

**Cost.** None.

**Left.** The files are as many as before, half a million a year at 2 s blocks, which is a default ext4 of 8 GB. Joining old segments into larger files was judged from the code, and there was no time to try it. A file's name says its segment and its stage, and it is completed or repaired by a new one taking that name.
A joined file would need an index, another way to do both, and a conversion of stored history that survives a crash, so it is no small change. Putting the seal in the piece's file would only halve the growth. `tests/regression/cases/backup/history_takes_inodes.py` shows it.
