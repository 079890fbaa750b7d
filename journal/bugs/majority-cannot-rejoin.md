# F59: a connected majority made no blocks, since those who had been away refused to jump

**Found by** independent, model-run tests of catching up, and of backup, restore and upgrade. F66, seed 106574 of the simulator, looked the same by its log.

**How it showed.** Two of seven producers came back after more than a window, to two who had stayed, and no block was made. Three restored
producers never joined a sound fourth. A producer that was behind at an upgrade of pruned homes never caught up.

**Cause.** Before a jump a node wants to be shown that the chain goes on from its last final block. Behind the window that took a third of the
pieces, which a majority need not have, and release 0.1.0 deleted blocks without making any.

**Fix.** Every node saves the hashes of the blocks that leave its log (`log/hashes.rs`), so one peer's word is enough. Where nobody can tell for
20 s, the node jumps to a later final state and renames its log to `aside-*`. So it does with its segments, unless the peer has the same table:
a majority that put sound pieces aside would leave too few. A peer's word that the chain is another still holds the node back.

**Tests.** In `sim/tests/cluster/restores.rs`, `any_one_peer_can_show_that_the_chain_goes_on_from_a_block_that_it_has_deleted` fails without the
hashes, and `where_nobody_can_show_that_a_node_jumps_and_sets_aside_what_no_peer_shares` without the jump. They are the directed tests for seeds 106574,
22806 and 85302, which pass but whose draws have moved. The three scripts pass. The test that a node never jumps while nobody can show the
ancestry demanded the fault. In its place a node must stay while a peer disputes the ancestry, with the archive as silent as before.

**Cost.** 40 bytes a block on every node for good, which is 1.7 MB a day, and a sync for each file of the log that is deleted.

**Left.** A jump without proof does not rebuild an archive's index by account, or empty the API's cache of decoded blocks. That matters only if
its blocks were in fact of a lost branch. A liar can hold back a node for which no honest peer has the hash.

**Since then.** Such a jump begins a new *branch*, which is saved before the old blocks go. Both indexes, the pinned states and the caches of blocks and events count only for the branch that they were made on.
The receipt index was wrong too, which had not been noticed: it took the old heights for done, and so denied the new chain's transactions there. Deleting the index folders at the jump was the other design. The replica does not own
them, and a crash between the jump and the deletion would keep them. The cost is that an archive makes both indexes again after a jump that turns out harmless.
The test is `nothing_of_a_lost_branch_is_served_after_a_jump_with_no_proof` in `crates/index`.
