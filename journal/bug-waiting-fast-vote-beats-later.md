# F265: a waiting vote from a fast clock beats a later one

**Found by** an independent, model-run test of the clients and the treasury.

**How it shows.** While the ballots are locked, a vote from a fast clock beats its member's next vote if that follows within two slots. The later one fails, and says why.

**Cause, as far as known.** `crates/cli/src/commands/treasury/ballot.rs` dates a vote only after one that stands, and does not read the dates of those that wait.

**Test.** `known-bugs/run F265`.

It is open, as there has been no time to try a fix.
