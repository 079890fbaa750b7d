# F77: a full node refused cancels

**Found by** an independent, model-run test of consensus, storage and followers.

**How it showed.** In a halt, while others went on offering transfers to a full producer, it refused cancels. The payments were then made.

**Cause.** The replica keeps a share for cancels. But after each refusal as full, the API shut its gate to every request for a block time,
without reading it.

**Fix.** The shut gate holds back only what has no share of its own. Cancels, top-ups, stops and calls go on to the replica.

**Test.** `verdicts::a_full_node_takes_a_cancel_and_refuses_nothing_that_it_holds`, which failed before the fix.

**Cost.** A full node decodes the requests that it refuses, which was not measured. It still checks no signature of theirs.

**Left.** A node that is late with its requests turns away a share of all of them, cancels too.
