# F122: simulation omits a module's fee

An independent, model-run test of the core found it.

**How it shows.** A simulation leaves out what a tipped call that cannot start pays for its module's size.

**Cause, as far as known.** Not traced.

**Test.** `known-bugs/cases/core/simulation_omits_module_fee.py`, which `known-bugs/run F122` runs.

It is open, as there has been no time to try a fix.
