# F186: `cannot_pay` after a block was paid

**Found by** an independent, model-run test of the clients.

**How it showed.** A follower stored a transfer and crashed, and nginx repeated the request at a producer. A block had spent the money
between the two tries, so the command said "too few coins". The transfer was paid once the key had money again.

**Cause.** Clients took a shortage that every node would see as certain. But it is certain only of now, and a node that took a copy
judged an earlier balance. The fix of F157, a mark on shortages that come from one node's pool, covered only half of that.

**Fix.** No `cannot_pay` from a node is a refusal any more. Both clients read the balance before a lone transaction leaves, and refuse
there, where no copy can exist. F157's mark and the command's note of a refused transfer are gone. Two more answers held of one node and
one moment alone. `nonce_used` now waits for the winner's block to be final, since a fork could free the nonce for a proxy's copy. A body that is
late, as at a node that was paused in mid-request, gets 429 and not 400.

**Not taken.** A cancel would make the refusal certain, but a poor key cannot pay for one.

**Test.** `crates/client/tests/refusals.json` for both clients, `a sender who cannot pay…` in `web/test/proxies.test.ts`, and
`tests/regression/cases/api/cannot_pay_after_a_block_is_paid.py`.

**Cost.** One more request before each lone transaction. A poor key's list or cancel is "unknown", with the shortage as its cause. So is a
transaction that is short only by the fee of a nonce's word, unless its nonce is that word's first.
