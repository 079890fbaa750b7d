# F176: the upgrade's room ignores the window

An independent, model-run test of the disks, backups and history found it.

**How it showed.** With `keep_blocks` set, an upgrade from 0.1.0 asks for too little room, and can leave a home that neither release runs on.

**Cause.** The estimate took any `keep_blocks` for a window of no bytes, though a log that was kept under that setting lies almost wholly inside it.

**Fix.** The list of format 1 says where each block ends, so the window is measured there. What is not listed counts as inside.

**Tests.** `the_list_of_format_1_shows_where_a_segment_ends_and_a_window_begins` in `crates/node/src/home/room.rs`, and `tests/regression/run F176`.

**Cost.** Such an upgrade asks for more room.
