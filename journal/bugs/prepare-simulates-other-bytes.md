# F1214: `prepare` simulates other bytes

**Found by** an independent, model-run test of contracts' authors and the clients.

**How it showed.** After an upgrade, a call passed its simulation, and then failed and paid its fee.

**Cause.** The node encoded the arguments for the simulation, and the client those for the call, each by its own interface.

**Fix.** `prepare` simulates the bytes that it gives to sign, and decodes the result itself.

**Test.** `tests/regression/run F1214`.
