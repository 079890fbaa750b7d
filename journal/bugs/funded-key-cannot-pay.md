# F15: a follower that was a block behind refused a funded key

**Found by** the project's own records, which admitted this and two more faults under one number.

**How it showed.** A key's funding was final, and a follower with a slow link answered its first payment with `cannot_pay`, five times of five.

**Cause.** A current node may be up to a window behind, and the refusal was doubted only if the sender demanded more.

**Fix.** Before that refusal the node waits for word from after the request came, and answers `not_ready` if none comes or the sender has since
gained what it lacked (`http/submit/funds.rs`).

**Test.** `api::freshness::a_follower_that_lacks_the_latest_block_does_not_call_a_funded_key_poor` fails without that. The script passes.

**Cost.** A request with a transaction that cannot pay is answered up to half a second later.

The other two are in [bug-cut-off-node-answers-as-current.md](cut-off-node-answers-as-current.md) and [bug-follower-snapshot-goes-back.md](follower-snapshot-goes-back.md).
