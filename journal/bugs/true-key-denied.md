# F772: a node denied a member's true key

**Found by** the promise check, at a node with a wrong clock, and twice in a halt. Reading the code for that showed the last case. No release had it.

**How it showed.** A node refused a payment as `denied`, although its own final block had given the account to that key. In a halt, nodes denied the old key once the delay was over by their clocks, although the halt extends it. A node that was cut off would likewise have denied a key that had been added since.

**Cause.** Admission judged a waiting change of keys by the node's clock. The API held back a doubtful `cannot_pay`, but not a doubtful `denied`.

**Fix.** Admission judges keys and invitations at the time of its latest block, and a node that is not current answers `not_ready`. So a key or a link whose time ends before the next block is admitted, and that block denies it.

## The rest of it: an objection was denied (F676)

A later run of the promise check found that the fix had missed one place. Just after a halt of 9 s, a node refused a member's objection to the board, although the halt had lengthened the delay. The member then lost the account.

An objection is free while a replacement waits, and the bill asked that by the node's clock. Reading a keyring carries out the changes that are due, so the key was already gone from admission's copy
when it was judged by the chain's time. The bill now takes no time for this, and so every read of a keyring is at the chain's time. Blocks were never affected, since there the two times are the same.

The test is `a_clock_that_is_ahead_of_the_chain_denies_no_objection`. The same run raised seven false alarms, because the checker did not know that a second replacement takes the place of the first.
