# F110: console says wrong things

An independent, model-run test of the web console found it.

**How it shows.** It says wrong things of a past dividend, a vote, a follower's producers, an estimate and a top-up, and leaves a forgotten key readable.

**Cause, as far as known.** These are separate faults of the pages under `web/console`. The key's `blob:` address, in `pages/key.tsx`, is never revoked. The others have not been traced.

**Test.** `known-bugs/cases/console/forgotten_key_readable.py`, which `known-bugs/run F110` runs. It shows only the forgotten key. The other faults have no test yet.

It is open, as there has been no time to try a fix.
