# F176: the upgrade's room ignores the window

An independent, model-run test of the disks, backups and history found it.

**How it shows.** With `keep_blocks` set, an upgrade from 0.1.0 asks for too little room, and can leave a home that neither release runs on.

**Cause, as far as known.** `crates/node/src/home/room.rs` counts no bytes for the window.

**Test.** `known-bugs/cases/disks/upgrade_room_ignores_window.py`, which `known-bugs/run F176` runs.

It is open, as there has been no time to try a fix.
