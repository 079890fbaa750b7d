# F3525: a gateway says that no history is kept while its archive is down

**Found by** a model-run test of 0.6.0.

**How it showed.** Members read that the cooperative does not keep their history.

**Cause.** The gateway passed on the other node's 410.

**Fix.** It answers "try again" if any of its nodes could not say, and logs that.

**Test.** `crates/client/tests/silence.rs`, with stand-ins for the nodes.
