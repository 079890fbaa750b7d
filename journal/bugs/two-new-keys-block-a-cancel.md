# F2461: two new keys block a cancel

**Found by** an independent, model-run test of assigned refunds.

**How it showed.** A member who has had two new keys can no longer cancel a cash-out, although no sheet had a slip.

Ada hands in 300 coins, and is moved to a fresh key twice. No other member has had any of the three. Her
cancel is refused, since "the register may have had its address in the wrong row". The manual admits this.
With --control she is moved once.

**Cause.** contracts/fund/src/cash_outs.rs has_moved_on puts any request in doubt after two moves to fresh keys, with no slip. It also makes `bank export` refuse the whole run, and a return fail, and reaches requests and moves of 0.4.0. Going back to an earlier address is what marks an undoing; two fresh ones do not.

**Fix.** The mechanism is gone: [changes of identity are stated](../stated-identity.md).

**Test.** [`treasury/two_new_keys_block_a_cancel`](../../tests/regression/cases/treasury/two_new_keys_block_a_cancel.py).
