# F1360: an upgrade lands after its authority was given up

**Found by** an independent, model-run test of the engine, which saw it once.

**How it showed.** `contract authority --nobody` succeeded while a long migration ran. The migration then landed and emptied the contract.

**Cause.** An upgrade was judged only when it began.

**Fix.** Under rules 5 it lands only in the term in which it began. `contract authority` refuses while an upgrade runs.

**Test.** `an_upgrade_does_not_land_after_its_authority_was_given_up` in `crates/ledger/tests/ledger/authority/terms.rs`, and
`the_authority_is_not_given_up_while_an_upgrade_runs` in `crates/cli/tests/nodes/treasury/motions.rs`.

**Cost, and what is left.** A migration that outlives its board runs to its end, and pays for that, before it fails.
