# F31: rows in memory

The project's own records admitted it.

**How it shows.** A contract that holds all its rows in memory dies at 2 MiB, which a plain dividend reaches at 8,193 members. Iterate over storage.

**Cause, as far as known.** A frozen state is at most 2 MiB by design, and so is a contract's memory.

**Test.** `tests/regression/cases/treasury/rows_in_memory.py`, which `tests/regression/run F31` runs.

**Judged to be no bug.** The requirements give a frozen state 2 MB, and larger memory would be a feature. The call fails with its cause, changes nothing and is refunded. It stayed among the known issues.

**Fixed** under rules 4, as a feature: see [large-memory.md](../large-memory.md). The test now sends its call with the command, which finds the memory by simulation.
