# F78: cancel at a follower in a halt

An independent, model-run test of consensus, storage, catching up and followers found it.

**How it shows.** In a halt, a cancel that a follower accepted loses to a later block.

**Cause, as far as known.** A follower forwards nothing while its producer hears no majority.

**Test.** `known-bugs/cases/replica/cancel_at_follower_loses_in_halt.py`, which `known-bugs/run F78` runs. It is a race, which one run of two did not show.

It is open, as there has been no time to try a fix.
