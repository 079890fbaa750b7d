# F12: vote late behind a crowd

The project's own records admitted it.

**How it shows.** A vote acknowledged 62 s early is judged late, behind a stranger's calls to another locked contract.

**Cause, as far as known.** One queue serves all locked contracts.

**Test.** `known-bugs/cases/admitted/vote_late_behind_crowd.py`, which `known-bugs/run F12` runs.

It is open, as there has been no time to try a fix.
