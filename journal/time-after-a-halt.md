# The time that a call sees after a halt

## The problem

Waiting calls leave their lines before their block is proposed, so they see the earliest time that it may have. After a halt of an hour, that is an hour ago ([F18](bugs/early-time-and-unchecked-ids.md)).
It had been judged unfixable, since running all of them after the proposal would slow every line. But only the first block after a halt is wrong by much.

## The options

| In the first block after a halt | Why not, or why |
| --- | --- |
| no call leaves its line | nothing runs twice, but the bounds on waiting are counted in blocks, and a chain that keeps halting would release none. Not built |
| the leader announces the time ahead | it does not know when the halt will end |
| **what ran ahead is thrown away, and runs again with the true time** | every bound holds, and other blocks cost nothing more |

It happens inside `finish_block`, so replay, the audit and the sandbox cannot forget it. It happens only if a line was served, so an idle chain never runs anything twice.

## Two things that follow

The halt must be recorded before those calls run. With the true time and no record, a ballot would look closed, though the halt has moved its deadline.

The block's list of steps must not depend on which run made it. Steps come first and keep their own time, so that holds, but an extension may go on with a step after calls have run. A late leader already named no extensions.
Under rules 4 a block that ends a halt and names some is invalid, which also keeps a liar from making voters run 24 of them again.

## What it costs

That one block takes up to four tenths of a slot longer between proposal and vote, as it would on a node that has just started. A gap of under three slots, or under 2 s, is no halt, and calls still lag by that much.
A computation that began before a halt keeps the time of its start, as it must to give the result of one uncut run.
