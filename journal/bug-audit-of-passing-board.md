# F152: audit fails on a passing board

An independent, model-run test of the upgrade and the engine found it.

**How it shows.** A board that is named and replaced within one block makes `audit` fail a good chain for ever.

**Cause, as far as known.** `crates/testkit/src/audit/lines.rs` reads a board only before and after a block.

**Test.** `known-bugs/cases/upgrade/audit_of_passing_board.py`, which `known-bugs/run F152` runs.

It is open, as there has been no time to try a fix.
