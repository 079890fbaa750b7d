# F4: wide damage wrongly corrected

The project's own records admitted it.

**How it shows.** Wider damage is "corrected" into a wrong fee, in a record of format 1. Random damage would do that once in 5 million times.

**Cause, as far as known.** `crates/disk/src/frame.rs` takes a CRC that points at one bit for proof that only that bit flipped.

**Test.** `known-bugs/cases/admitted/upgrade_wrong_correction.py`, which `known-bugs/run F4` runs.

It is open, as there has been no time to try a fix.
