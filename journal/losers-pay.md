# A large loser pays for its room

## The problem

A transaction whose nonce was used paid nothing. So a sender could pair each call of 64 KiB with its own cancel, and 7 MB of blocks cost 3,960 base units ([F117](bugs/rivals-fill-blocks-for-free.md)).
Charging every such transaction is no fix: a copy of an old winner looks the same, and anyone can send one.

## The options

None but the last was built. The figures are worked out from sizes and prices.

| The state keeps | Why not, or why |
| --- | --- |
| a short id of every winner, for some recent blocks | covers all sizes and needs no migration. But every transfer then writes to it, every cancelled payment pays a fee, and a loser that comes late is free again |
| a mark on each nonce that a cancel used up | closes the script, but a small transfer with the same nonce does what the cancel did |
| **the id of every large transaction, won or lost** | transfers cost what they did, and a large transaction with a used nonce and no record must be a loser |

## What counts as large

The first choice was 2 KiB. A node takes four transactions for a nonce, so one cancel of 33 units would still have bought 2,048 units of room through one node. At 512 bytes it buys 512.
At 256 bytes, token calls and votes would each write a record. A record is a key of 33 bytes, and the transaction that makes it has paid at least 129 units.

## Nonces from before the rule

A winner under rules 3 has no record, so it would look like a loser, and a stranger could charge its sender by sending it again. The migration therefore keeps links to the three trees that hold nonces.
That takes no time. Its cost is that the old rows stay in the state as the live ones change, so at worst the accounts of that day are stored twice. Copying only the nonces would be smaller, but would make the first block walk every account.
A new chain keeps nothing.

## A receipt, and not a fee on the repeat

A loser that pays gets an ordinary failed receipt. Statements, the fee account's income, the event stream and the bench all add up receipts, so they needed no change, and neither did the log's format.
Three places took a receipt to mean "used its nonce": the index by nonce, the audit and the simulator's books.

## What is left

**A sender who has nothing pays nothing.** A node acknowledges on the balance that it sees, and a block must then hold what it acknowledged. No fix keeps all three of these, which every release has promised:

1. Any current node acknowledges a transaction that the sender's balance covers. The sender takes no step beforehand, and the node asks no other.
2. What a node has acknowledged reaches a block, even if its sender has since run out of money.
3. Only the sender, or their sponsor, pays for a transaction.

Take a key that holds the fee of one transaction, and send a different transaction to each of two nodes at the same moment. Each node sees just what it would see if the other transaction did not exist,
so by (1) both acknowledge. By (2) blocks hold both. By (3) there is one fee to pay for the two. The argument uses no rule of the ledger, so no order of charging, no debt and no record in the state can change it.
With *n* nodes the sender pays for one part in *n*.

If one of the two moves the key's money away, the sender pays almost nothing. A rule of the ledger could stop that only by holding back or undoing a transfer that, in its own block, looks like any honest one.

| Case | Blocks carried | It paid |
| --- | --- | --- |
| `ledger/one_balance_at_every_node`: 30 calls of 64 KiB at each of four producers at once, and no money moved | 1,972,200 units | 493,200, which is a quarter |
| the same with `--small`, for plain transfers | 5,160 units | 1,290, which is a quarter |
| `ledger/emptied_key_fills_blocks`, until [nodes put off what they could tell](#what-a-node-can-tell) | 3 MB | 57 |

So a fix must give up one of the three. None of these was built, and their costs are only reasoned.

| Design | Gives up | Cost, or what it leaves open |
| --- | --- | --- |
| Charge all sizes at the start of a block, and count other nodes' batches at admission | nothing | It would pass the last case as that is written, and fix nothing. The sender gives the transfer to the leader just before a block, and the calls to another node. The first two cases stay as they are. |
| Record a debt | nothing | The sender abandons the key. |
| A deposit that takes some blocks to withdraw | (1) | It stops the emptying, but every node still counts the same deposit. It was first thought to be a whole fix. If only large transactions need it, small ones take the room. |
| A deposit that names the one node that may count it | (1) | This works while that node gets its transactions into blocks before a withdrawal ends. But every sender needs a step beforehand, and cannot move to another node when theirs fails. |
| Acknowledge only once a block has set the fee aside | (1) | Every submission takes a block longer, and none is taken in a halt. The requests to set fees aside take room themselves. |
| Ration the keys that a node has never seen pay | (1) | It bounds the free room, but a stranger can then use the ration up for nothing, and keep newcomers out. |
| The leader leaves out what cannot pay, and nodes drop it | (2) | This works, and is what most chains do. Blocks name whole batches and are run after they are proposed, so both would change. A dropped transaction never ends, and can still be paid when money arrives. |
| Take the fee from whoever was paid by the key, or from the producer | (3) | A final payment could shrink, or a stranger could drain a producer. |

Small losers and copies are free too, within the bounds that [the limits](../docs/reference/limits.md#what-has-no-bound) give.

## An independent try

A model that had not written this tried to make a sender pay twice, or to get two answers for one transaction. It used four producers and a follower, upgraded from 0.3.0, and calls of 20 to 65 KB.
It compared each status on all five nodes, and the fees with the change in the balance. It found no loss and no wrong answer.

| Try | Result |
| --- | --- |
| a winner of 0.3.0 sent again to every node, and a late rival for its nonce | nothing is charged |
| one large call through five nodes | it pays once |
| three rivals, each acknowledged by another node in a halt | one wins, and each pays once |
| a large call at three nodes and its cancel; a cancel of a cancel; a call that expires in the halt | each ends once, alike on every node |
| both nodes killed after they had acknowledged a call and its cancel | both end |
| all of those sent again after every node had restarted | nothing is charged |
| a large waiting call that is cancelled and sent again | it pays once |

The account's history added up to its balance, and the audit found no violation. Floods of cancels were not tried.

It agrees that a cut-off cancel cannot be made to win (F280). It did not count the emptied key among what no design can fix, since a deposit would stop that. It had not seen the argument above.

Another model then checked that argument, and agrees with it: neither node can tell this sender from an honest one. It holds only while all three promises do, so this is a choice and not a law. Counting other nodes' batches at admission would refuse a slow attempt, which a producer could tell, but not a prompt one. Free room loses no data and gives no wrong answer, while dropping what was acknowledged would lose data. So it is stated among the limits.

## What a node can tell

The argument covers a sender who reaches all the nodes at once. One who is slower than a batch is seen: the second node already holds the first one's batch. It acknowledged all the same, and so gave
room away that it knew might not be paid for. It now puts such a transaction off as `busy`.

| Choice | Why |
| --- | --- |
| `busy`, and not `cannot_pay` | The other batch may never reach a block, or its transfer may fail. A wrong guess then costs one block, and gives no wrong answer. |
| Only the money moved and the fee for the size count | Those need no module to be validated, and most of a call's prepayment comes back. |
| A copy counts once, and is never put off | Every client that fails over sends copies. |
| A transaction is only noted under its sender, and priced if that sender comes here too | Pricing reads the state. Each producer would otherwise admit the whole network's traffic. |
| The notes are thrown away with each block | The batches that remain are shown again, so nothing has to follow a batch's many ways of leaving. |
| What followers forward is not judged so | It has been acknowledged. |

| Case | Before | After |
| --- | --- | --- |
| `ledger/emptied_key_fills_blocks` | 3 MB for 57 base units | no call is accepted |
| `ledger/one_balance_at_every_node --slow` | a quarter is paid for | all 493,050 units are |
| the same with all four at once | a quarter | a quarter |

So this narrows the opening from a slot to the time that a batch travels, and does not stop a determined sender. That case used to ask the four nodes one after another. It now asks them together, so that it still shows the limit.

Among four producers at 30,000 transfers a second, whose senders each used every node, the new code had 0.5% of a profile's samples, and all hash tables together 1.4%. That was one run on a busy machine.
A node without clients does none of this.
