# Tokens that the ledger keeps

Authors should never split work by hand. But a call that touched another contract had to end within its first run of 2,000 units. So paying interest in a
token stopped at 43 accounts, and even one view before a loop failed the call.

## The options

Only the chosen one was built. The others were weighed on paper, and the locks in a small model.

| Option | Why not |
| --- | --- |
| A long call declares and locks its callees | A payout locks the token for its holders, and a stranger who outbids the payer stretches that. Locking on demand deadlocks |
| Counters that a callee stages | It needs a frozen stack of contracts, and would cost about 46 units an account. A debit can fail, so counters need owners, which is the chosen design |
| An outbox of calls that run after the landing | Half a payout is visible, and a failure undoes nothing |
| Calls only at the end of a long call | Still 43 accounts |
| **The ledger keeps the balances** | Chosen. It moves only amounts, so an issuer has no deny list |

A token is one more instance of the accounts that hold coins, so the rows, layers, folding and prefix collisions have no second implementation. One tree for
all tokens would have made those generic in their key. A tree under the hash of token and holder would have scattered each payout, and could list nobody.

Views needed almost nothing: all that a view stages is undone when it ends. The trap was the caller's own payments, which are moved out of its effects for
the view to see, and must be moved back before it is frozen.

## Where the plan changed

- **No opening.** The plan had a call open up to 8 tokens in its first run. Pinning the tree of all tokens is one link, and needs no handle, no pause and no
  error for asking late. It holds on to no more than a call could by opening the largest token. The limit of 8 remains for the tokens that a call moves.
- **Attached tokens in place of a `take` by the issuer.** An auction would have collected bids by calling the issuer, which must then be callable, and a callable
  contract can never run long. So no token could both pay interest and be bid with. With tokens attached to a call, nobody can lower another's balance.
  The ledger fails a call that does not accept them, so no older contract swallows any, and the treasury's modules have the same bytes.
- **What a contract is paid is for the next transaction.** Spending it at once would need an order among the payments of contracts that call each other.
- **Holders can be listed.** An issuer does not see native transfers, so it has no other way to know whom to pay. A prefix collision lies under a hash, so in
  a token its key also holds the address. Each step of the list passes one account, even an empty one, so that it fits a least step.

## What it costs

`cargo run -p marrowgate-ledger --example blocks 400000 tokens`, in the optimised test profile on 8 cores of a shared machine. Coins and the token take turns,
three times. The times are of the processor, with checkpoints.

| | Coins | A token | Ratio |
| --- | --- | --- | --- |
| Units to pay 400,000 | 2,535,289 | 2,512,903 | 0.99 |
| The same in the savings book, with listing the holders | 3,011,239 | 3,011,245 | 1.00 |
| Milliseconds to the last folded credit | 1,339, 1,694, 1,708 | 1,405, 1,660, 1,639 | 1.05, 0.98, 0.96 |
| The ledger alone: 64 blocks of 4,000 transfers, ms | 1,594, 1,802, 1,427 | 2,834, 2,877, 2,913 | 1.78, 1.60, 2.04 |
| The same: 6 blocks of 100,000 | 1,336, 1,097, 1,227 | 2,236, 1,835, 1,892 | 1.67, 1.67, 1.54 |
| A whole node: 40,000 transfers from 2,000 senders, ms | 780, 1,230, 1,340 | 890, 1,430, 1,530 | 1.14, 1.16, 1.14 |

The last row is the ignored test `a_token_transfer_costs_a_node_at_most_twice_a_plain_one`.

A token transfer writes three rows where a plain one writes two, so we first gave it a weight of 83 units against 43. That was wrong for the worst case. With
4,000 transfers of 4,000 different tokens (the group `issuers`), each takes the ledger 17 µs against 2.1, since no two share a path. A unit of weight stands for 100 ns, so
it now weighs 171. That changes no fee, but a block holds a quarter as many token transfers as plain ones.

## Planted faults

Eleven were planted, such as publishing a failed call's layer, keeping a failed call's tokens, and pinning anew at each thaw. The ledger's tests catch all of them,
and the simulator all six that it was given. At first four slipped through:

- No cut fell among the token's functions, because the test's module could view, and such a first run is never cut.
- No prefix collision was listed while it had both a base and an unfolded credit. Folding is too quick for a random story to get there.
- The simulator's payout gave each holder the same, so twice it did not matter which balances the call had read.

## The first `cargo test`

It takes 413 s of processor time. Leaving all but five crates unoptimised made that 286 s, but the template's tests then ran about three times as long, so the profile stays.
The largest part is the libraries for signatures, which a sandbox never checks: `aws-lc-sys` alone is 14%. Leaving those out needs a feature in the crate of types.
