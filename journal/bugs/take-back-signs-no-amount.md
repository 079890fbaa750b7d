# F2751: a take-back signs no amount

**Found by** a model-run review of the console's figures.

**How it showed.** An officer approved a take-back of 337.55. Money landed before the block, and 837.55 moved.

**Cause.** `take_back` and `empty_sponsor` named accounts, and moved whatever those held.

**Fix.** Under rules 6 they carry `most`, and move no more. They do not fail beyond it, since a stranger's gift could then block them for ever. For the same reason an officer who runs the same command approves the amount that is already proposed.

**Test.** `officers_who_run_one_take_back_move_only_what_the_first_saw` in [`motions.rs`](../../crates/cli/tests/nodes/treasury/motions.rs).
