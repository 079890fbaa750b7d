# F3311: a continuous backup that runs past a restart's base restores short

**Found by** a model-run test of 0.6.0.

**How it showed.** It gave back only the blocks up to its saved state, though it held those up to the base with their certificates.

**Cause.** `Source::end_at_fork` looked for a record of finality, which an unpacked backup has only for its last block.

**Fix.** It also takes the final certificate in a block's confirmation.

**Test.** [`backup/backup_past_the_base_restores_short`](../../tests/regression/cases/backup/backup_past_the_base_restores_short.py).
