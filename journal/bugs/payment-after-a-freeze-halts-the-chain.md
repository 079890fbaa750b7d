# F3204: a payment after a freeze stops every node

**Found by** a model-run test of 0.6.0.

**How it showed.** The call of [F3205](self-payment-halts-the-chain.md) made one more payment after its first run. Every node panicked in that step.

**Cause.** A thawed call's funds are the balance of its start, which what it had paid now exceeded, and the subtraction overflowed.

**Fix.** [A decision of its own](../the-halt.md). Such a call has nothing left to pay.

**Test.** [`ledger/payment_after_a_freeze_halts_the_chain`](../../tests/regression/cases/ledger/payment_after_a_freeze_halts_the_chain.py), `upgrade/halted_chain_goes_on payment`, and the generator in `crates/audit/tests/anything`.
