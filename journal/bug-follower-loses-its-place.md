# F144: follower loses its place

An independent, model-run test of the clients and the network found it.

**How it shows.** A transfer that a cut-off follower acknowledged never reaches a block if a newcomer takes that follower's place. Send it again through another node.

**Cause, as far as known.** The same as F65: there are too few places for followers that advertise no address.

**Test.** `known-bugs/cases/clients/follower_loses_place.py`, which `known-bugs/run F144` runs.

It is open, as there has been no time to try a fix.
