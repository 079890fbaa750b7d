# F2372: mended state cannot be read back

**Found by** an independent, model-run test of backups.

**How it showed.** A restore that had to mend a damaged state failed half way, even with `--partial`, and the node did not start afterwards.

**Cause.** The fix of [F2177](partial-restore-strands-damaged-producers.md) appended the missing chunks to a pack in an `Overlay`. Each opening of an unchanged file there has its own view, so the pack's reader never saw them. Nothing read them back before the restore began to write.

**Fix.** That fix is undone. `restore` refuses again before it writes, and `--partial` goes back to the backup's block.

**Cost.** F2177 was open again, until it got another fix. This case asks only that a restore finishes, not that the node then goes on.

**Test.** [`backup/mended_state_cannot_be_read_back`](../../tests/regression/cases/backup/mended_state_cannot_be_read_back.py).
