# F31: rows in memory

The project's own records admitted it.

**How it shows.** A contract that holds all its rows in memory dies at 2 MiB, which a plain dividend reaches at 8,193 members. Iterate over storage.

**Cause, as far as known.** A frozen state is at most 2 MiB by design, and so is a contract's memory.

**Test.** `known-bugs/cases/admitted/rows_in_memory.py`, which `known-bugs/run F31` runs.

It is open, as there has been no time to try a fix.
