# F2: volume snapshots vote twice

The project's own records admitted it.

**How it shows.** An honest producer on a volume snapshot votes twice. Among an odd number that undid 20 to 24 confirmed blocks, and enough such disks can replace a final one. The only guard is `touch COPY` by hand.

**Cause, as far as known.** Bytes that are written back in place show no sign of being a copy. See [old-disks.md](old-disks.md).

**Test.** `known-bugs/cases/admitted/snapshots_replace_final_block.py`, which `known-bugs/run F2` runs.

It is open, as there has been no time to try a fix.
