# F3203: an archive's memory grows with one landing

**Found by** a model-run test of 0.6.0.

**How it showed.** A call minted for 6 million addresses. The archive took 1,747 MB, where the producer took 482.

**Cause.** The ledger read the whole layer into a list for the index, and the index made all its rows before it saved any.

**Fix.** A large layer is read from the state's tree as the index goes, and the index saves on the way. In single runs on a busy machine, the archive took 204 MB for 600,000 payees (264 before) and 752 MB for 6 million (1,747). The same payments in twelve calls took 812, so what is left is not the landing's. The new figures are of a development build.

**Test.** [`ledger/one_landing_swells_the_archive`](../../tests/regression/cases/ledger/one_landing_swells_the_archive.py), and a test in `world/layers/payees.rs`.
