# F262: a lapsed move is called done

**Found by** an independent, model-run test of the clients and the treasury.

**How it shows.** `treasury approve` says "done before" of a move that has lapsed, if the same move was made earlier under the same officers.

**Cause, as far as known.** An action that recurs in one term has the same proposal id, so `crates/cli/src/commands/treasury/govern.rs` finds the approval of the first. The fix of F101 brought this in.

**Test.** `known-bugs/run F262`.

It is open, as there has been no time to try a fix.
