# F2451: cancel after the move spares a copy

**Found by** an independent, model-run test of deadlines and late copies.

**How it showed.** An upgrade that waited during the move to rules 5, and is then cancelled, lands as a late copy.

The manual says that an upgrade fails on arrival if its sender has since cancelled one. But a cancel only
overwrites the note of the sender's latest upgrade, and rules 4 made no such note. With --control the chain
moves before the upgrade is sent.

**Cause.** engine/approvals.rs take_back_sent only overwrites an existing entry of `sent`, and an upgrade that was held under rules 4 has none. It should add one, if the rules have terms and the sender is a decider.

**Fix.** Rules 4 and 5 are released, so the ledger cannot change. `chain propose` and `chain approve` refuse that move while such an upgrade is open. The case gives `--despite-upgrades`, without which a stranger could block the move.

**Test.** [`contracts/cancel_after_the_move_spares_a_copy`](../../tests/regression/cases/contracts/cancel_after_the_move_spares_a_copy.py), which is expected to fail.
