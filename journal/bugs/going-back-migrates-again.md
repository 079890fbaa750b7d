# F1204: going back migrates again

**Found by** an independent, model-run test of the SDK, ballots and the clients.

**How it showed.** Going back to the last version of a contract runs its migration a second time, unasked.

Version 2 has a migration that turns a debt in euros into cents. Version 3 leaves it out, as `contract
upgrade` would otherwise stop to ask. Version 3 is faulty, so the author goes back with the same command
that installed version 2. That compares the file only with the present code, though the chain keeps every
replaced module, and it does not print which migration it runs. A debt of 500 cents becomes 50,000.
With --control version 3 keeps the migration, so that the command asks.

**Cause,** from reading the code. The command compares the module only with the present code, and not with the replaced ones.

**Fix.** The command and the devkit read every module that the contract has had, and choose a migration only if none of them had it. The command also says which it runs.
Comparing the file's hash with those of the replaced modules would have missed a rebuilt version.

**Cost.** One more route, and one read for each earlier upgrade. A node of 0.4.0 lacks that route, so through it a migration must be named.

**Test.** [`contracts/going_back_migrates_again`](../../tests/regression/cases/contracts/going_back_migrates_again.py).
