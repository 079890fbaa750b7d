# F5: read error taken for damage

The project's own records admitted it.

**How it shows.** One passing read error at a start deletes an intact inbox, cuts a state pack to its header, or saves an empty index that keeps a lone producer stuck.

**Cause, as far as known.** The readers of records take unreadable for damaged.

**Test.** `known-bugs/cases/admitted/read_error_drops_transfer.py`, `known-bugs/cases/admitted/read_error_hides_blocks.py`, `known-bugs/cases/edges/passing_read_error.py`, which `known-bugs/run F5` runs.

It is open, as there has been no time to try a fix.
