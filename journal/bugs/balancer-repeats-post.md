# F71: behind a balancer, a stored transfer is reported as refused

**Found by** an independent, model-run test of edge cases.

**How it showed.** A producer stored a transfer and crashed. nginx repeated the request at a node that said
`not_ready`. The command dropped its note, and the rerun paid again.

**Cause.** The client took a node's `not_ready` or `busy` for the fate of the transaction, though it speaks
only for that node. The Rust client, the TypeScript client and the bench each had a table of their own.

**Fix.** `Refusal` in the Rust client sorts every answer, and the bench and the commands go by it. Being
turned away is never a refusal. After any doubt, `nonce_used` is one only when the winner's block is final.

**Test.** `crates/client/tests/refusals.json` holds 25 runs of answers, for `refusals.rs` and
`web/test/refusals.test.ts`. Both failed without the fix.

**Cost, and what is left.** A `transfer` that meets only a full node keeps its note, and needs `cancel
--nonce` before it can be repeated. `cannot_pay` with no earlier doubt is still believed. It would be wrong if
a proxy had stored a copy at one node and the sender's money had gone meanwhile or was promised at the next.
Doubting it would make every transfer from an empty key an unknown outcome.

**Since then.** The fix of F186 doubts `cannot_pay` too.
