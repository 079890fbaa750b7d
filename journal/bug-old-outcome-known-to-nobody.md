# F37: old outcome known to nobody

The project's own records admitted it.

**How it shows.** After a state sync a node cannot say whether an older transaction succeeded. With a small window and no archive, nobody can.

**Cause, as far as known.** A node that is no archive keeps no outcome from before its `first_height`, as docs/api.md says.

**Test.** `known-bugs/cases/admitted/outcome_unknown_to_all.py`, which `known-bugs/run F37` runs.

It is open, as there has been no time to try a fix.
