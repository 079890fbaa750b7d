# F1005: a dead newcomer got a seat, and finality stopped

**Found by** an independent, model-run test of the faults that the project's own records admit.

**How it showed.** One producer of four was down, and the newcomer's node died 10 s before the last approval. Three of five are no final quorum, so no change could undo that.

**Cause.** The newcomer's word counts for a minute, and the others said that they were ready whatever its age.

**Fix.** They say so only while the newcomer's word is under 3 s or two slots old. Once the change is approved, the newcomer repeats its word as often. No rule of the ledger changes.

**Test.** The case `consensus/dead_newcomer_stops_finality`, which fails on 0.4.0.

**Cost.** A newcomer on 0.4.0 repeats its word every 30 s, and may wait that long.

**Left.** A newcomer can still die just after the others have spoken, as any producer can. Nodes of 0.4.0 speak as before.
