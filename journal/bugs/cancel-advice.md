# F79: a cancel advises its own cancel, and a repeated one says "too late"

**Found by** independent, model-run tests of the API and of edge cases.

**How it showed.** Following the advice of a `cancel` that had timed out let the payment through. Running it
again failed, though the first had cancelled the call.

**Cause.** The advice named the nonce of whatever was sent. Any call that had ended counted as too late.

**Fix.** A cancel's advice names its target. A call that ended as `cancelled` is reported, with success.

**Test.** `a_cancel_whose_outcome_is_unknown_advises_the_same_cancel_and_not_its_own` in
`crates/cli/tests/nodes/api/payments.rs` failed with the released commands. So did the last line of a test in
`commands.rs`, which had demanded "too late" and demands success.

**The ledger's part.** A cancel of a cancel lost in the same block, since it moved only before the place from which its target had moved away. Under rules 3
each transaction is preceded by whatever names it, to any depth. `the_last_of_a_chain_of_cancels_wins_in_any_order_within_one_block` in
`crates/ledger/tests/ledger/second_thoughts.rs` failed before.

**Cost.** None.
