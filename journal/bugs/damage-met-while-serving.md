# F62: a node that met damage while serving its state said nothing

**Found by** an independent, model-run test of consensus, storage and followers.

**How it showed.** One bad sector lay among a lone producer's unused accounts. It ran on in silence, and a new follower turned from state to state for ever.

**Cause.** Serving left out any chunk that could not be read, as it does a block.

**Fix.** An error in reading or estimating a state for a peer stops the node, as any other read of it does. The next start repairs the state.

**Test.** `serving::a_node_that_meets_damage_while_it_serves_a_state_stops_and_mends_it`, which failed with the errors dropped again.

**Cost.** A peer's request can stop a node, but only one whose disk is damaged.
