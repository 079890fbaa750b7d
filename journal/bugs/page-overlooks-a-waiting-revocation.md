# F2231: page overlooks a waiting revocation

**Found by** an independent, model-run test of the fixes of backups and of the console.

**How it showed.** A proposal's page offers an approval that must fail, since a revocation that removes it waits ahead.

A dividend runs. Ann revokes a withdrawal that only she has approved, and that waits in line. `treasury
approve` refuses to send Bob's approval. The page tells him that his "may be the last approval, and carry this
out", and it fails. With --control Ann does not revoke.

**Cause.** web/client/board.ts `ahead` notes a waiting revocation but tells `#failure` nothing of a proposal that it will remove. The commands have `Ahead::misses_its_proposal`, and refuse.

**Fix.** `ahead` follows each waiting revocation as the contract will. If one removes the proposal, or voids this officer's approval, the page says so and offers none. That holds for all three contracts.

**Test.** [`backup/page_overlooks_a_waiting_revocation`](../../tests/regression/cases/backup/page_overlooks_a_waiting_revocation.py).
