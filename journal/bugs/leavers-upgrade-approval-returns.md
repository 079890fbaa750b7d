# F1076: a leaver's approval of an upgrade returns with them

**Found by** an independent, model-run test of the engine.

**How it showed.** A member approved, left the board and joined again. One more member then upgraded a contract that needs two.

**Cause.** Approvals were filtered by present membership, and never removed. Those of a stop had the same fault.

**Fix.** Under rules 5 both hold only in their term. See [Approvals and terms](../approvals-and-terms.md).

**Test.** `a_leavers_approval_of_an_upgrade_or_a_stop_does_not_return_with_them` in `crates/ledger/tests/ledger/authority/terms.rs`, and the case `treasury/leavers_upgrade_approval_returns`.

**Cost, and what is left.** Any change of the board lapses all these approvals. Rules 4 keep no trace of a change that was undone, so no command can help there.
