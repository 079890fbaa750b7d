# F772: a node denied a member's true key

**Found by** the promise check, at a node with a wrong clock, and twice in a halt. Reading the code for that showed the last case. No release had it.

**How it showed.** A node refused a payment as `denied`, although its own final block had given the account to that key. In a halt, nodes denied the old key once the delay was over by their clocks, although the halt extends it. A node that was cut off would likewise have denied a key that had been added since.

**Cause.** Admission judged a waiting change of keys by the node's clock. The API held back a doubtful `cannot_pay`, but not a doubtful `denied`.

**Fix.** Admission judges keys and invitations at the time of its latest block, and a node that is not current answers `not_ready`. So a key or a link whose time ends before the next block is admitted, and that block denies it.
