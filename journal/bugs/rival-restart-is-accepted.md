# F2000: a producer accepts a rival of the restart that it runs in

**Found by** the project's own records, which admitted it.

**How it showed.** A producer that had been given only a restart's hash voted in that restart. `chain restart accept` then took a rival of the same epoch, by hash and with pledges. No fork was built from it, but the two restarts are kept apart only by nobody's voting in both.

**Cause.** Only an acceptance with pledges was remembered with its epoch. A hash does not say which epoch it ends.

**Fix.** A producer that takes a restart from a peer writes it into its file `restarts` before it votes, just as if it had been given the pledges. `accept` then refuses a rival's pledges, and the hash of a rival that this home has signed.
Any other hash cannot be told from that of a later restart. It is taken, and never followed if it is a rival. A hash alone binds nobody, since a mistaken one would then end the chain.

The model check no longer assumes that operators accept one restart. It asks the real `Restarts::bind`, and the plant `second-restarts` shows that it fails without the refusal.

**Test.** [`recovery/rival_restart_is_accepted`](../../tests/regression/cases/recovery/rival_restart_is_accepted.py).
