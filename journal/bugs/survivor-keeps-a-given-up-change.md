# F2004: a lagging producer passes on a change that is given up

**Found by** reading, while F1923 was being fixed.

**How it showed.** As in [F1923](survivor-defeats-ignore-followers.md), but the follower's blocks held a change. The lagging producer believed it and showed it to the restored ones, which then waited in spite of `--ignore-followers`.

**Cause.** A producer passed on a follower's word as its own.

**Fix.** A producer shows only the handovers whose deciding block it holds. One with a sound disk believes a follower only about seats, and fetches nothing on that word.
The first attempt still gave the certificate to the tree of blocks. The others then went on, but the lagging producer stayed unready, aiming at a block that nobody had.

If it has believed a change of seats, it exits with status 1 once its own blocks decide another change, and drops the wrong one at its next start. The list of committees only grows while a node runs.

**Test.** [`recovery/survivor_keeps_a_given_up_change`](../../tests/regression/cases/recovery/survivor_keeps_a_given_up_change.py).
