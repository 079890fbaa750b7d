# F1651: upgrade from third release destroys an index

**Found by** an independent, model-run test of the conversion of an index.

**How it showed.** An archive of 0.3.0 that lacks a segment loses all histories and books at the upgrade.

Its index is whole, and answers. Only an index of 0.4.0 is converted, so this one is thrown away, and the new
one waits at the gap for ever. With --control no segment is lost.

**Cause,** from reading the code. Only an index of 0.4.0 is converted. Any other is discarded before it is known that it can be made again.

**Fix.** The index of 0.3.0 is converted too, and its events are read from the blocks that are here. One of 0.2.0 is set aside. See [An index that is never thrown away](../irreplaceable-index.md).

**Test.** [`backup/upgrade_from_third_release_destroys_an_index`](../../tests/regression/cases/backup/upgrade_from_third_release_destroys_an_index.py).
