# F1280: The audit fails a chain on which an upgrade was undone

**Found by** an independent, model-run test of approvals and the move to rules 5.

**How it showed.** Once rules 5 have undone an upgrade because its authority changed, `audit` fails the sound chain for good.

Anybody can cause that with a contract of their own. Its owner sends an upgrade with a long migration, and
hands the authority on while that runs. The upgrade is undone, as it should be. The audit runs it again in
one piece, where it lands, and reports a breach of P6. With --control the authority is handed on after the
upgrade.

**Cause.** The audit reran the upgrade in one piece, where no later transaction can change the authority.

**Fix.** The audit does not rerun an upgrade that failed with `AuthorityChanged`, just as it does not rerun a stopped call. There is no other cost.

**Test.** `tests/regression/cases/ledger/audit_fails_an_undone_upgrade.py`.
