# F2360: restore prefers an index that has yet to cross a gap

**Found by** an independent, model-run test of upgrades and restores, and by reading the code.

**How it showed.** Of two backups, `restore` took the older one's index, and the archive could list nothing from a later gap up to the restore.

**Cause.** An index that ends before a gap was taken to lack only the given-up blocks. It goes on only from the restored state, so it lacks all up to that.

**Fix.** `better_index` counts those too.

**Tests.** [`backup/stalled_index_beats_a_fuller_one`](../../tests/regression/cases/backup/stalled_index_beats_a_fuller_one.py) and [`backup/restore_prefers_an_index_before_a_gap`](../../tests/regression/cases/backup/restore_prefers_an_index_before_a_gap.py).
