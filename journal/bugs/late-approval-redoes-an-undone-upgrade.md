# F2102: late approval redoes an undone upgrade

**Found by** an independent, model-run test of the engine and of late approvals.

**How it showed.** A late approval counts after its upgrade was made and undone, so one officer of two upgrades alone.

Bob approves version 2 of the fund through a follower that goes down before it passes that on. He approves it
again at another node, and Ann's command upgrades. Both then put version 1 back. The follower returns, and
Bob's old approval is recorded, although he has since approved another upgrade. Ann alone brings version 2
back. With --control the follower never returns.

**Cause.** crates/ledger/src/engine/approvals.rs `overtaken` compares only an `Upgrade` with `replaced`, and `approve_upgrade` notes a withdrawal only if the member still has an approval on record. `land_upgrade` clears those with no date, so an `ApproveUpgrade` signed before two upgrades is recorded afresh. By reading, the same holds after a stop or cancel has cleared them (`interrupt`).

**Fix.** An approval fails if an upgrade has landed, or was stopped, since its date. See [Late words](../late-words.md).

**Test.** [`contracts/late_approval_redoes_an_undone_upgrade`](../../tests/regression/cases/contracts/late_approval_redoes_an_undone_upgrade.py).
