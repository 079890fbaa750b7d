# F2064: a newer backup deletes an index over a gap

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** An archive that had given up blocks was brought up to date from a backup of its own branch. Its histories and books then answered 503 for good.

**Cause.** `restore` deleted the index whenever it advanced a home.

**Fix.** That of [F2061](restore-deletes-an-irreplaceable-index.md), which was found by reading at the same time.

**Test.** [`backup/restore_deletes_an_index_over_a_gap`](../../tests/regression/cases/backup/restore_deletes_an_index_over_a_gap.py).
