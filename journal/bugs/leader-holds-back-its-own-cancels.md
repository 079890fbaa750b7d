# F211: a leader holds back its own cancels

An independent, model-run test of cancels under faults found it.

**How it showed.** On slow links, a leader paid 40 transfers whose cancels it had accepted itself 0.2 s before.

**Cause.** A leader whose links are behind leaves out its own batches that are in flight, urgent ones too.

**Fix.** That of F169: a batch takes its cancels along, whether or not they are held back.

**Tests.** `a_batch_takes_its_cancels_along_though_they_are_held_back` in `crates/replica/src/batches/tests.rs`, and `tests/regression/run F211`.

**Cost.** Voters may have to ask the leader for that batch.
