# F1068: the audit misses a board that a callee changes

**Found by** an independent, model-run test of the engine.

**How it showed.** A stranger joined a board through a relay, called a locked contract, and left again, all in one block. The audit said that the call ran out of turn.

**Cause.** It allowed for a board that came and went only between two calls that were sent to the board's keeper itself.

**Fix.** It counts every contract that ran in a call. Two more boards show in neither state around a block, and it allows for those too: that of a contract which is new in the block, and that of one which is upgraded in it.

**Test.** `alarms::a_callee_may_change_a_board_within_a_block_even_that_of_a_contract_which_is_new_in_it` in the testkit, and `tests/regression/run F1068`.

**Cost.** The order of calls that were parked in the block of their contract's upgrade is not checked.
