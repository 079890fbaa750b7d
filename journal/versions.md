# Versions: changing the rules of a chain that is running

[docs/internals/ledger.md](../docs/internals/ledger.md#versions) has the rule.

## The problem

The first release left chains with frozen payouts, waiting calls and treasuries whose contracts had faults. Every fix changes a state root,
and old blocks must still replay. Nodes stop at different heights, and one may be locked on a block that is not final.

## Where the move runs

| Option | Why not |
| --- | --- |
| At start-up | Nodes with different tails would move different states, and the roots in their votes would no longer be those of their blocks. |
| At a height that operators agree on | One more step that can go wrong, and the new program would have to propose under the old rules. |
| **Inside the first block that names rules 2** | It is then an ordinary block: a fork, a restart or a state sync needs no code for it. |

A block of rules 1 keeps its bytes. A later one begins with a round of 2^64 - 1, which no round reaches, so one decoder reads both.

## The genesis does not name the rules

The first plan gave the genesis a version and a steward. Clients outside the project compute the genesis hash from its fields to check a proof,
and would have failed on every new chain. A genesis state holds only balances, and is the same under both rules. So every chain, old or new, is moved by
its first block of rules 2, and for a new chain that is block 1. This also means that every test runs the move.

The steward is derived for the same reason: the fee account, or the first funded key where the fee account is the devnet's keyless one.
Old devnets get a steward that way too. The price is that a chain cannot yet name a steward other than its fee account.

## Rows grow at their ends

Rewriting 50,000 waiting calls in the move would have worked, and would have needed two sets of types for as long as rules 1 replay.
Instead a row is its old bytes and then, optionally, more. One `World` reads both, and the move touches only contracts and the heads of lines.
What differs in behaviour is a table of eight functions, chosen in `apply.rs`.

The first release itself wrote `crowd-1.txt`: roots and outcomes of 140 blocks with full lines, no places and cancels. Rules 1 still give it after the scheduler was taken apart.

## The new treasury modules are put into the state

Looking up a successor by hash at every call would have made a result depend on the program's files for ever. The move stores the new code in the contract's row
and keeps the old beside it for a frozen call, which is also what an upgrade by an authority will need.

The move's modules were first links to the treasury's, so any later rebuild would have changed the roots of stored blocks with no test failing. They are now copies.
One test pins their hash, and another fails when the treasury's differ from them. Each says what to do before a release, and what after.

## A board stops a call without running

The natural design, a method of the register that ends the fund's call, fails exactly when it is needed most: an officer's junk call can hold the register.
Having the ledger run a view for the board would count effort for each parked call. So a module declares where in storage its board lies, and the ledger reads
it there and counts the members' stops. The same declaration gives the officers their lane, and old treasuries get both with the new modules.

A waiting call counts as cancelled only if it was the board's. Otherwise a stranger could void every pending approval by sending a call and cancelling it.

## Halts

A contract may not see anything that changes while it runs, so halts and the set of contracts' addresses lie in a tree that a call pins by one link.
Pinning the table of contracts would have kept every old version of every storage alive. The oldest halt is not the one to forget: after a day's halt,
a thousand short ones can pass before its moved deadline does.
