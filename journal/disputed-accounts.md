# Disputed accounts

Under rules 4 any key could end any waiting change, so a stolen key could stop its own removal for ever. The ledger cannot tell which of two
keys is the member's. Every rule that lets one of them win therefore lets a thief win too. Rules 5 let neither: an objection to another key's request
freezes the account, and the board, which can meet the member, decides. `crates/ledger/src/world/keyrings/changes.rs` has the whole machine.

## What a thief would try next

| The thief | The rule |
| --- | --- |
| empties the account and its allowance | A drop, an objection and ending a dispute are free when they change something. Ending one costs a fee after three thaws. |
| adds a second key while the first is being removed | A key whose removal waits can add none. |
| asks to drop the member, who answers in kind and is a little later | The answer is refused, and says to object. |
| moves to a new key each time that the member names the last | Only 8 keys can drop themselves in one delay. |
| has one key ask to drop the other first, and takes that back at the last moment | Each key's request is recorded by itself. |
| stages a dispute between two keys, to freeze and thaw at will | Any key can join a dispute. |
| has barred the board by an earlier objection | A dispute lifts that bar. |

At first `withdraw_objection` also ended a key's side of a dispute. But a member who wants the board's help would run just that, and so let the thief
back in. Ending a dispute is therefore a change of its own.

The board's key still waits out the delay in a frozen account. That gives a member who froze it by mistake the time to thaw it and refuse a dishonest board.

## The test

A breadth-first search takes every order of six steps by the member, two keys of a thief, the board, time and halts, on the real ledger. It checks four promises, and knows
nothing of how they are kept. On rules 4 it finds the unpaid defence and the second halt within four steps.

`treasury/board_decides_a_dispute` tells the whole story with the commands, on a chain that has moved from rules 4.

## Costs and limits

- A frozen member can neither pay nor vote until the board has acted and the delay has passed. If the guardian has no authority, only agreement thaws the account.
- A thief who holds the account's only key, or shares it and acts first, is to the ledger the member. Letting the board overrule that key would let it take any account. `treasury move` saves future payments.
- Replacing a shared passkey needs a fee, from the sponsor or the account.
- Nothing but the console and `account show` tells a member of a waiting change.
