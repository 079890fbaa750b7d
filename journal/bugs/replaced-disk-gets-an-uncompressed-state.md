# F3215: a restored or fetched state is written uncompressed

**Found by** a model-run test of 0.6.0.

**How it showed.** A state needed three times the room that it took on every other node.

**Cause.** Compression followed the version of the block log, which a state sync raised only at its end. A restore never turned it on.

**Fix.** A restore compresses once it has set that version. A state sync sets it first, if the node knows of a move to rules 6 or of a restart.

**Test.** [`recovery/replaced_disk_gets_an_uncompressed_state`](../../tests/regression/cases/recovery/replaced_disk_gets_an_uncompressed_state.py).
