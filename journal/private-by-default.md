# Private by default

**Problem.** Under the usual umask, any login could read a home, a backup and the invitations. Any stranger's node could copy the chain ([F3520](bugs/new-network-is-open-to-strangers.md), [F3274](bugs/links-are-open-to-every-login.md)).

**Files.**

| Option | Outcome |
| --- | --- |
| A stricter umask for the whole program | Also closes what is meant to be handed on, such as a genesis or a built contract, and misses a file that the shell makes. Not built |
| A mode for each file | Dozens of places, and every new one can forget it. Not built |
| Close the top folder of each home and backup, and the file that a treasury command's output goes to | Chosen. It also closes an upgraded home at its next start |

Only what every login could read is changed, so a mode that an operator has chosen stays. A group other than the user's own keeps its access, as in a shared folder. A folder in which everyone may write is left alone: it is `/tmp`, or a volume that another user's node needs.

**Peers.** A new home gets `admit = []`. A missing list still means anyone, so that an upgrade cuts off no follower, and raises an alert. `admit_anyone` records the choice to stay open.

A devnet lists its own nodes in every home, which takes about 65 bytes for each pair: 65 MB for 1,000 nodes. The regression harness sets `admit_anyone`, since its cases add nodes while the others run, and a list is read only at a start.
