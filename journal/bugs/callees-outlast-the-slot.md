# F1070: callees outlast the slot

**Found by** an independent, model-run test of the engine.

**How it showed.** One first run can load 28 large modules, which takes longer than a slot of the fast profile.

A genesis is refused if the work that nothing cuts short could take over a quarter of a slot. That counts a
first run's instructions, but not the loading of its callees. A stranger deploys more code than a node's cache
of modules holds, and sends calls of 2,000 units that each ask 28 of those contracts for a view.
Four producers have the fast profile's terms. --control has every call ask the same 28, which the cache holds.

**Cause.** Nothing bounded the modules that one first run loads.

**Fix.** Under rules 5 a call's callees may have 4 KiB of code for each millisecond of the slot, and at least 1 MiB. A call that needs more fails, and so does its simulation. The case then had 100 blocks in 100 slots.

**Test.** `calls::one_call_loads_no_more_callees_than_fit_a_slot` in the ledger, and `tests/regression/run F1070`.

**Cost.** In the fast profile a call can use four of the largest modules. At the default genesis its units run out first. The case used to demand that its first call succeeds, and now takes that refusal too.

**Left.** Guaranteed steps load modules as well: see [F1720](guaranteed-steps-load-large-modules.md).
