# F1070: callees outlast the slot

**Found by** an independent, model-run test of the engine.

**How it showed.** One first run can load 28 large modules, which takes longer than a slot of the fast profile.

A genesis is refused if the work that nothing cuts short could take over a quarter of a slot. That counts a
first run's instructions, but not the loading of its callees. A stranger deploys more code than a node's cache
of modules holds, and sends calls of 2,000 units that each ask 28 of those contracts for a view.
Four producers have the fast profile's terms. --control has every call ask the same 28, which the cache holds.

**Cause,** from reading the code. `check_pace` counts a first run's instructions, and not the modules that it may load.

**Fix.** None has been tried yet.

**Test.** [`engine/callees_outlast_the_slot`](../../known-bugs/cases/engine/callees_outlast_the_slot.py), which is expected to fail.
