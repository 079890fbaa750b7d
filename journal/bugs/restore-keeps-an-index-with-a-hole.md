# F2175: restore keeps an index with a hole

**Found by** an independent, model-run test of the fixes of indexes and of mending.

**How it showed.** An index that lacks the gap beats a backup's whole one, in a home and in a later backup.

An archive has given up a segment, and has the full backup that the manual asks for. A file of its index is
lost, so the node sets the index aside and begins one with a hole. `restore` from that backup reports success
and leaves the hole. The next backup holds the new index and not the one set aside, and since it is newer, a
restore of both onto an empty disk has the hole too. With --control no file is lost.

**Cause.** `restore` kept any index that the home had, and otherwise took the newest, whatever they lacked.

**Fix.** As for F2174. The home's own index competes too and wins a tie. If it loses, it is set aside and not deleted.

**Test.** [`backup/restore_keeps_an_index_with_a_hole`](../../tests/regression/cases/backup/restore_keeps_an_index_with_a_hole.py).
