# F195: damage is found under the simulator's last load

A sweep of the simulator found it, in seed 148346.

**How it shows.** The check of `Throughput` fails, since a node answers "not ready" after all faults have been repaired.

**Cause, as far as known.** A pack of that node's state was damaged just before the repairs. It meets the damage under the last load, stops, restarts and fetches the state, as it should.
So the checker is probably wrong to choose such a node. Nobody else has checked that, and the checker is unchanged.

**Test.** `known-bugs/run F195`.

It is open.
