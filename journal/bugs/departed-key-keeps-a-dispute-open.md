# F1861: departed key keeps a dispute open

**Found by** an independent, model-run test of the fixes of keys and approvals.

**How it showed.** A member asked to drop a lost key, replaced their passkey, and then objected to the board. Their account froze, and they could not thaw it.

**Cause.** The key that had asked became a party to the dispute, though it had left and could sign nothing.

**Fix.** The keys that it has not asked to drop answer for its requests. Merely leaving it out would let a stolen key object, and then thaw the account alone.

**Test.** `tests/regression/cases/ledger/departed_key_keeps_a_dispute_open.py`.
