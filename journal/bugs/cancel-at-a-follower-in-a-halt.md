# F78: cancel at a follower in a halt

An independent, model-run test of consensus, storage, catching up and followers found it.

**How it showed.** In a halt, a cancel that a follower had accepted lost to a later block.

**Cause.** A follower leaves a producer that hears no majority, to look for blocks elsewhere, and it forwarded only to an upstream that had them.

**Fix.** A node without a path now names its *outlet*: the nodes through which transactions still reach a producer. A follower stays a spare of an upstream that has one, or becomes one if its own has died, and forwards there while it goes on searching.
The console's test of a cancel in a halt demands again that the cancel wins.

**Tests.** `in_a_halt_a_cancel_reaches_a_producer_from_every_follower` in `crates/sim/tests/cluster/halts.rs`, `web/test/cancel.test.ts`, and `tests/regression/run F78`.

**Cost.** What a follower sends to a producer in a minority, and then to the majority, may reach two blocks. Only the first counts.
