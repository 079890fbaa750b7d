# F7: archive cannot give history back

The project's own records admitted it.

**How it shows.** An archive that is a follower has those blocks, and cannot give them back. A stand-in that loses its disk gets back only its own pieces. One damaged dictionary spoils many segments.

**Cause, as far as known.** Producers take pieces only from each other, as docs/history.md says.

**Test.** `known-bugs/cases/admitted/wiped_in_turn_lose_history.py --archive`, which `known-bugs/run F7` runs. The damaged dictionary has no test yet.

It is open, as there has been no time to try a fix.
