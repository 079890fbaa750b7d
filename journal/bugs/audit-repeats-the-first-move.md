# F403: the audit held a moved copy of all contracts for each live computation

**Found by** an independent, model-run test of history, backups and restores.

**How it showed.** With 40,000 contracts and 200 live computations under 0.1.0, the audit of 240 blocks took 2.5 GB.

**Cause.** Reading a contract in a state of rules 1 makes the move, which writes every contract's row, and the state remembers the result. The audit held such a state until each computation ended. [F318](audit-repeats-the-move.md) had covered only the accounts.

**Fix.** It holds a state that it has opened anew and not read.

**Cost.** The move is made once more when the computation ends.

**Test.** `tests/regression/run F403`. CI has none, since it takes 40,000 contracts of 0.1.0.
