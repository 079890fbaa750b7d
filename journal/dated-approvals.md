# Dated approvals

Motions named a term, but approvals of upgrades, the upgrades themselves and stops did not. A copy that a node had held back counted in whichever term it arrived.

Three new actions could have carried a number. But every transaction already has an expiry, and approvals last 30 days, so the expiry can say when one was signed.
The commands set it from the chain's time, never from their own clock. The ledger notes when each term began, and when each member last withdrew, and fails
whatever was signed earlier. Nodes of 0.4.0 read these transactions as before. The commands of 0.4.0 already give a motion exactly 30 days, so their approvals are dated too.

A term was a holder, a count and one of four cases for where the board lay. It is now three counts that only rise, and the time of the last rise. The move to rules 5 begins the first.

## Costs

- A program that approves an upgrade with no expiry is refused once the board has changed, its sender has withdrawn, or the chain has moved from rules 4. That includes `contract upgrade` of 0.4.0.
- One that gives a shorter expiry than 30 days is refused for the difference after each such change. One that gives a longer expiry, or none on an upgrade or a stop, gives up the protection for its own approval.
- The 8 places for watched boards in a contract are no longer freed when a board changes.

## What stays open

A contract that keeps over 8 boards for others still knows a further one by its contents alone. To see that a board has gone and come back, the ledger must look at it after every call
that could have written it. Looking at all lets a stranger make those calls dear without bound. Ending the term at every call lets a stranger keep the board from ever agreeing, which was F1286.
Looking only at what a call wrote would do, but a long call keeps no list of its writes, and the tree cannot compare two versions. That was not built.
