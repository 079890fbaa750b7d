# F2060: a gap before the index ends all histories

**Found by** reading the code.

**How it showed.** An archive whose index had to pass given-up blocks answered 503 for ever, for new payments too.

**Cause.** The index had no way to a state but running every block.

**Fix.** It takes up the node's next saved state, and refuses only listings that would pass over the blocks between. See [An index that is never thrown away](../irreplaceable-index.md).

**Test.** [`backup/gap_before_the_index_ends_all_histories`](../../tests/regression/cases/backup/gap_before_the_index_ends_all_histories.py).
