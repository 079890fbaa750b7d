# F116: deep accounts slow blocks

**Found by** an independent, model-run test of the core. After 20 coins of dust at chosen addresses, plain transfers made blocks take over two slots.

**Cause.** The accounts' trie was keyed by the raw address, and anyone may pay any address. 90 dust accounts put one under 60 branches, and a transfer to it weighed the same as any other.
The tree of staged credits is keyed likewise.

**Fix**, in rules 3. The trie holds one account for each six first bytes. Any later one, a *namesake*, lies in a second tree under the hash of its address. The move once sorted out what was there already, which was [F316](move-runs-out-of-memory.md).
A call that stages credits counts the far chunks on their paths as effort.

| Weighed | Why not |
| --- | --- |
| Key every account by its hash | every released verifier of proofs would show every balance as 0, and the move would rewrite all accounts |
| Count depth in a transaction's weight | the leader would look up every recipient before it proposes, and dust around the members would halve their rate |
| Charge for depth | it bounds no block's time, and lets a stranger raise another's fees |
| Move an account aside when it is found deep | each comb still serves once, and a stranger can save up enough for a block of 15 s |

**Tests.** `crates/ledger/tests/ledger/namesakes.rs`, which fails with the rule off, and shows the same effort unbounded under rules 2. The clients' vectors have a namesake's proof.
`tests/regression/run F116` now has no gap over 2.6 s.

**Cost.** One more lookup for each new account and each staged credit. A released verifier rejects a namesake's proof, and a lying node could show it 0.
No honest account becomes one unless a stranger pays a look-alike address before its first payment.

**Left.** Dust that was paid before the upgrade stays where it is, and `--old` shows that it still slows blocks. A sender whose base falls short looks for its credits in the tree of staged ones, and cannot wait. An hour of outbidding everyone could stage combs around 30,000 such senders. That is worked out, not run.
