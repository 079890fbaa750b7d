# Upgrading a contract in place

## The problem

A bug in a contract could be fixed only by deploying a new one and copying everything to it. The address changed, the money had to be moved by the flawed code,
and the copy of a large register was visible while half done.

## An upgrade is a call

| Option | Outcome |
| --- | --- |
| Replace the code, and let the author call a migration afterwards | Not built. Calls in between would run new code on old storage. |
| Convert each row when it is next read | Not built. Every later version would carry every older layout. |
| **One long call that runs a method of the new module, and whose landing also replaces the code** | Chosen. |

So an upgrade has no machinery of its own for waiting, locking, steps, top-ups, cancels or memory. If the migration fails, the old code and the old storage both stay.
A migration of 400,000 rows took 317 blocks and 3,160,318 units on three producers at the default budgets. The target was 700 blocks.

A call that waits behind an upgrade runs the new code. Failing it instead would drop every waiting call at each upgrade, and waiting calls are promised not to be dropped.

## The ledger counts a board's approvals

The alternative was an import by which a contract upgrades itself, after its own vote. But the code that holds that vote is the code that is being repaired.
So each member sends the ledger a digest of the upgrade, which is good for 30 days, and the last one sends the module.

## What the first design missed

An upgrade first named only the new code. Running the command a second time, as people do after a timeout, would have migrated the rows twice.
It now names the hash of the code that it replaces, and fails if the contract has moved on.

For a like reason the command does not guess. If a module has a migration, the sender says whether to run it, since a later version may still contain the migration of an earlier one.

Old receipts were shown by the interface of the new code, which may decode their bytes wrongly. The state now keeps the replaced code.
A call in the very block of a short upgrade could have run either, so it is shown as raw bytes.
