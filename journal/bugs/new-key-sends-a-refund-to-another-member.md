# F2191: new key sends a refund to another member

**Found by** an independent, model-run test of the fixes of sheets and payments.

**How it showed.** A member's cancelled cash-out is credited to another member, once she has been given a new key. The first sheet has Ada's and Ben's addresses swapped. Ada hands in 300 coins, and the treasurer corrects the sheet. Later Ada is moved to a new key, and the request is cancelled. Her coins go to Ben, who never had her key.

**Cause.** contracts/fund/src/cash_outs.rs Found::owner: the true holder counts only while she stays at the address, or if she had it before the request; after a `move` the refund falls back to the mistaken member.

**Fix.** The fund no longer guesses. Where two people could be meant, it refuses until the office has said who is: see [refunds in doubt](../refunds-in-doubt.md).

**Test.** [`treasury/new_key_sends_a_refund_to_another_member`](../../tests/regression/cases/treasury/new_key_sends_a_refund_to_another_member.py).
