# F152: audit fails on a passing board

**Found by** an independent, model-run test of the upgrade and the engine.

**How it showed.** A board that was named and replaced within one block made `audit` fail a good chain for ever.

**Cause.** The audit read a board only before and after each block.

**Fix.** A call that is parked between two landings on the contract that keeps the board may be a member's.

**Test.** `a_board_may_last_less_than_a_block_and_nobody_goes_first_without_one` in `crates/audit/tests/audit/alarms.rs`, which also plants the real fault.

**Cost.** The order of such calls is not checked from the receipts. The replay still checks every root.
