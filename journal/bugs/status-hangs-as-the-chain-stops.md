# F3141: `status` hangs as the chain stops

**Found by** an independent, model-run [trial of upgrades and recovery](../upgrade-and-recovery-trials.md).

**How it showed.** In the first 3 s or three slots after most producers had failed, `marrowgate status` waited 60 s, and then failed without showing the heights that the runbook asks for.

**Cause.** The node was still ready, so the command went on to read the committee and the long calls, and took only current answers.

**Fix.** Those two reads take an answer that is marked as stale. Other commands that only show things, such as `balance` and `chain show`, still wait if they begin in that time, and answer when they are run again.

**Test.** [`recovery/status_hangs_as_the_chain_stops`](../../tests/regression/cases/recovery/status_hangs_as_the_chain_stops.py).
