# F1285: `revoke` calls an order revoked that was carried out

**Found by** an independent, model-run test of approvals and the move to rules 5.

**How it showed.** `revoke` says "revoked" of a `replace-key` that has been carried out, if the command was run twice.

Ann's first run ends as unknown, so she runs it again, and its copy arrives later. Bob approves one of the
two motions, which hands over the account. Ann learns of the fraud, finds the order in `proposals`, and
revokes it. She is told "revoked", with exit 0, and nothing is pending any longer, but the account has that
key. With --control she runs the command once, and is told that it is too late.

**Cause.** Carrying out an order does not end its other motions.

**Fix.** Open. The ledger should end the motions of an order that are pending when it is carried out.

**Test.** `known-bugs/cases/motions/revoke_hides_a_done_twin.py`.
