# F318: the audit repeats the move

**Found by** an independent, model-run test of the ledger and the engine.

**How it showed.** With 400,000 namesakes from 0.2.0, the audit of 118 blocks took 3.9 GB and 92 s.

**Cause.** To read a contract in a state of earlier rules is to make the move, which sorted every account, and the audit holds such states.

**Fix.** That of [F316](move-runs-out-of-memory.md). Such a read still goes through all contracts.

**Test.** `tests/regression/run F318`.

**Cost.** See F316.
