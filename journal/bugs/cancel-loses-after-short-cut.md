# F151: a cancel loses after a short cut

An independent, model-run test of clients' records under faults found it.

**How it showed.** In a halt, a cancel that a producer had accepted lost to the first block of a producer that had been cut off.

**Cause.** Nothing is sent to a quiet producer, and its lane of votes recovered before that of batches. An earlier guard left batches out for one heartbeat after a pause of the process. It did not see a cut, and no fixed time covers TCP's back-off.

**Fix.** That guard is gone. After any gap on a link, or a pause, a producer asks the other end for its urgent batches, and gets an answer behind them in the same lane. Its blocks name no batch until a majority has answered, and after a halt all who are heard.

**Tests.** `a_leader_whose_votes_come_back_before_its_batches_proposes_nothing_that_was_cancelled_meanwhile` in `crates/sim/tests/cluster/halts.rs`, and `tests/regression/run F151`.

**Cost.** Two small messages on a link after each gap. A leader's first block after a gap may be empty.

**Limit.** A cancel still loses if the producer that took it is out of the leader's reach, or if only the messages *from* the leader were lost, so that it saw no gap.
