# F1110: new key is denied

**Found by** an independent, model-run test of clients' records.

**How it showed.** A follower that is a block behind answers `denied` to a key that a final block has given the account.

A member claims their account, and pays as soon as that is final, through a follower whose link is 300 ms
slow. The answer is 403, which tells a program to give up on that key, and of which the manual says that the
transaction can never take effect. The same bytes then succeed. F15 was this fault for `cannot_pay`, but
`reconsider` in crates/http/src/submit/funds.rs waits for the newest blocks before no other refusal.

With --control the follower has caught up first.

**Cause.** Only `cannot_pay` is judged again after the node has caught up.

**Fix.** Every refusal that rests on state waits for the blocks that were confirmed when the request came. If any has come, the replica judges the transaction again (`submit/rejudge.rs`). That replaces the comparison of balances. It costs such a refusal up to half a second, and every submission a copy of its transactions in memory.

**Test.** [`ledger/new_key_is_denied`](../../tests/regression/cases/ledger/new_key_is_denied.py).
