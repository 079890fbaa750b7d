# F121: second section ignored

**Found by** an independent, model-run test of the core.

**How it showed.** A module's second `marrowgate.caps` section was ignored, so a stranger could lock a contract through a method that it capped.

**Cause.** Only the first section of a name was read.

**Fix.** Under rules 3 a deployment fails if it has the section of the board, the caps or the types twice. Contracts that exist keep their first.

**Test.** `a_module_that_declares_a_section_twice_is_refused_from_rules_3_on` in `crates/ledger/tests/ledger/versions.rs`.

**Cost.** None.
