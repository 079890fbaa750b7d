# F3202: an honest chain fails its audit after a payout in tokens

**Found by** a model-run test of 0.6.0.

**How it showed.** A call minted for 400 new holders, and then went through all holders. The audit said that it ends otherwise in one piece.

**Cause.** The audit ran it again on the state after its first block, where the list of holders already had the payees that its first run had staged.

**Fix.** The rerun takes the tokens that the call pinned. So the audit now also runs long calls with tokens again that did not come last in their block. It no longer checks that a call pinned the right tokens, which it did only for those that came last.

**Test.** [`ledger/honest_token_payout_fails_the_audit`](../../tests/regression/cases/ledger/honest_token_payout_fails_the_audit.py).
