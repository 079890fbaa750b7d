# F1285: `revoke` calls an order revoked that was carried out

**Found by** an independent, model-run test of approvals and the move to rules 5.

**How it showed.** `revoke` says "revoked" of a `replace-key` that has been carried out, if the command was run twice.

Ann's first run ends as unknown, so she runs it again, and its copy arrives later. Bob approves one of the
two motions, which hands over the account. Ann learns of the fraud, finds the order in `proposals`, and
revokes it. She is told "revoked", with exit 0, and nothing is pending any longer, but the account has that
key. With --control she runs the command once, and is told that it is too late.

**Cause.** Carrying out an order does not end its other motions.

**Fix.** The ledger counts how often each order has been carried out. A motion notes that count, and is done once it has risen. Carrying out also uses up the approvals, so a copy that arrives later opens no new motion. The same order can still be given anew.

**Test.** [`ledger/revoke_hides_a_done_twin`](../../tests/regression/cases/ledger/revoke_hides_a_done_twin.py), and the model in `crates/ledger/tests/ledger/authority/terms/model.rs`.
