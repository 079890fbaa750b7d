# F1287: A withdrawn approval of an upgrade returns

**Found by** an independent, model-run test of approvals and the move to rules 5.

**How it showed.** A withdrawn approval of a treasury's upgrade comes back, and one officer then replaces the fund's code.

Ann sends it through a follower, which goes down before it passes it on. She runs the command again at
another node, thinks again, and runs `--withdraw`. The follower returns with the first copy, which counts.
With --board she withdraws nothing, but the officers are changed before the copy arrives. With --control she
sends it once.

**Cause.** `approve_upgrade` names neither a term nor its officer's withdrawals, so a late copy counts.

**Fix.** An approval's expiry dates it, and it fails if its sender has withdrawn or the term has ended since. The same holds for the upgrade itself and for a stop. The first guess was that this needed a new action. See [Dated approvals](../dated-approvals.md).

**Test.** [`ledger/withdrawn_upgrade_approval_returns`](../../tests/regression/cases/ledger/withdrawn_upgrade_approval_returns.py), also with `--board`, and the model in `crates/ledger/tests/ledger/authority/terms/model.rs`.
