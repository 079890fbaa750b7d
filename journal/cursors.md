# Cursors that name their block

A cursor of a history or of events was a bare place in the chain, and moved to the chain's end with every page. After a restore from a backup, the same place lay in
another history, and a till [skipped payments](bugs/till-skips-payments-after-a-restore.md).

The first plan was to add the hash of the last block. That refuses every cursor after any restore, even one that loses only empty blocks, though the right answer is known then.

So a cursor now stays just after the last thing that its listing has read, and has 64 bits of that block's hash. A block's hash covers all earlier blocks. If it matches, all that the
reader has seen is still in the chain, and going on is right. Both indexes are ordered by account or contract, so beginning at an old place is one seek.

| The cursor's block | Reply |
| --- | --- |
| is in the chain | the next page |
| lies past the archive's last block | 503, since the archive may be behind |
| has another hash | 400, with the remedy |

A listing that began at a time or a height, and has read nothing yet, names the block before its start.

The index keeps those 64 bits for every block, since [the block itself may be given up](bugs/cursor-needs-a-given-up-block.md).

Cursors of 0.4.0 have no hash, and are taken as they are. One that was given out before a restore cannot be told from a good one once the chain has passed its height.
Archives of 0.4.0 parse a cursor as numbers, so they refuse the new form with 400. No form that they accept has room for a hash.
