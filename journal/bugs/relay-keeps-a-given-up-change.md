# F1633: relay keeps a given up change

**Found by** an independent, model-run test of the fixes of restores beside followers.

**How it showed.** --ignore-followers does not give up a follower's blocks if they hold a change that its seed has heard of.

The price changes after the backup, and the site loses its disks. Its producers and its public follower are
restored. An outside archive, which can dial only that follower, has the later blocks, so the producers wait.
The operator gives those up as the manual says: --ignore-followers, and the archive's `data` emptied. But the
public follower has taken the archive's handover. It shows that to the producers, which take it in spite of
the option and wait for blocks that nobody has. No log names that follower, which holds no later block.

With --control the public follower is emptied too.

**Cause.** A follower in between keeps the handover, and shows it to the producers again.

**Fix.** A follower takes a handover from a follower that merely dials it only as an offer. With `--ignore-followers`, a producer takes no offer and no follower's handover, and drops a saved handover whose block it lacks. See [offers](../offers.md).

**Test.** [`recovery/relay_keeps_a_given_up_change`](../../tests/regression/cases/recovery/relay_keeps_a_given_up_change.py).
