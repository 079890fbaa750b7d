# A large loser pays for its room

## The problem

A transaction whose nonce was used paid nothing. So a sender could pair each call of 64 KiB with its own cancel, and 7 MB of blocks cost 3,960 base units ([F117](bug-rivals-fill-blocks-for-free.md)).
Charging every such transaction is no fix: a copy of an old winner looks the same, and anyone can send one.

## The options

None but the last was built. The figures are worked out from sizes and prices.

| The state keeps | Why not, or why |
| --- | --- |
| a short id of every winner, for some recent blocks | covers all sizes and needs no migration. But every transfer then writes to it, every cancelled payment pays a fee, and a loser that comes late is free again |
| a mark on each nonce that a cancel used up | closes the script, but a small transfer with the same nonce does what the cancel did |
| **the id of every large transaction, won or lost** | transfers cost what they did, and a large transaction with a used nonce and no record must be a loser |

## What counts as large

The plan said 2 KiB. A node takes four transactions for a nonce, so one cancel of 33 units would still have bought 2,048 units of room through one node. At 512 bytes it buys 512.
At 256 bytes, token calls and votes would each write a record. A record is a key of 33 bytes, and the transaction that makes it has paid at least 129 units.

## Nonces from before the rule

A winner under rules 3 has no record, so it would look like a loser, and a stranger could charge its sender by sending it again. The migration therefore keeps links to the three trees that hold nonces.
That takes no time. Its cost is that the old rows stay in the state as the live ones change, so at worst the accounts of that day are stored twice. Copying only the nonces would be smaller, but would make the first block walk every account.
A new chain keeps nothing.

## A receipt, and not a fee on the repeat

A loser that pays gets an ordinary failed receipt. Statements, the fee account's income, the event stream and the bench all add up receipts, so they needed no change, and neither did the log's format.
Three places took a receipt to mean "used its nonce": the index by nonce, the audit and the simulator's books.

## What is left

**A sender who has nothing pays nothing.** A node acknowledges on the balance that it sees. A transfer through another node can empty the key first, and the block must still hold what was acknowledged.
`known-bugs/run core/emptied_key` shows it. It needs no rival and no cancel, and was there before.

| Idea | Why it was not taken |
| --- | --- |
| charge all sizes at the start of a block | the sender aims the transfer at the block before |
| record a debt | the sender abandons the key |
| the leader leaves out what cannot pay | blocks name whole batches, and it ends the promise that an acknowledged transaction reaches a block |
| a large transaction needs a deposit that takes some blocks to withdraw | this works, but every deployment and import would need a step before it. It fits best with sponsors, whose money is set aside anyway |

Small losers and copies are free too, within the bounds that [the limits](../docs/limits.md#what-has-no-bound) give.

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

It agrees that a cut-off cancel cannot be made to win (F280). It does not count the emptied key among what no design can fix, since the deposit above would. That loses no data and gives no wrong answer, and stays a known issue.
