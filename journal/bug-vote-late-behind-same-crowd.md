# F190: a vote is late behind a crowd at its own contract

An independent, model-run test of the ledger and clients' records found it.

**How it shows.** A vote that was acknowledged a minute early can be judged late, behind a stranger's calls to the same ballots while a tally locks them. Vote well before the deadline.

**Cause, as far as known.** The lanes of `crates/replica/src/mempool/queue.rs` are by contract, and not by sender within it.

**Test.** `known-bugs/cases/record/vote_late_behind_same_crowd.py`, which `known-bugs/run F190` runs.

It is open, as there has been no time to try a fix.
