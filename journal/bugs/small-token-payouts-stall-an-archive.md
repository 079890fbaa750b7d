# F3207: small payouts in a token leave an archive's index behind

**Found by** a model-run test of 0.6.0.

**How it showed.** Beside one unfinished payout to 2 million, each small payout in the same token took the index a pass over all 2 million.

**Cause.** Only the layers of coins had their payees noted. That was F1080's fix, and tokens came later.

**Fix.** The notes are kept by token and layer, and every layer gets them. A layer's notes are now dropped as it ends, which replaces the search for stale ones.

**Test.** [`ledger/small_token_payouts_stall_an_archive`](../../tests/regression/cases/ledger/small_token_payouts_stall_an_archive.py).
