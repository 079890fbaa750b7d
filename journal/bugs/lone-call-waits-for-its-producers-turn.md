# F1800: lone call waits for its producers turn

**Found by** an independent, model-run test of the brief's scale.

**How it showed.** Among 60 producers, a lone call waits for dozens of blocks behind a crowd at another contract.
Two contracts are locked. A crowd calls the first through every producer, faster than blocks park such calls.
Members each send one small call to the second. At most two blocks' worth of the crowd should be ahead of it.
But a block has room for the batches of only a few producers, and which of them come first moves on by just
one for each block. So the same few are served again and again, and the rest get nothing meanwhile.
The control sends the same crowd through only four producers.

**Cause.** `Choice::fill` in `crates/replica/src/chain/batches/mod.rs`. A block holds 8 to about 20 full waiting batches, and `backlogs.rotate_left(turn % count)` moves the first author on by one for each block. With more crowded authors than that, each is served for several blocks running and then gets nothing for the rest of a turn of 60 blocks. `Batches::may_send` and "waiting calls keep their order" keep the lone call behind that author's batch. Only its keeper's copy ends the wait sooner.

**Fix.** With more than 16 authors of waiting calls, the first author moves on by seven for each block, which is the least that a block serves. Each of 60 is then served within nine blocks, which
`among_sixty_authors_of_waiting_calls_each_is_served_within_nine_blocks` checks.

**Test.** [`ledger/lone_call_waits_for_its_producers_turn`](../../tests/regression/cases/ledger/lone_call_waits_for_its_producers_turn.py).
