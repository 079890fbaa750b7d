# F125: an import never finished over a thin uplink

**Found by** an independent, model-run test of the clients and the network.

**How it showed.** Over 600 kbit/s a large import failed at every try, and left the register half loaded.

**Cause.** The client made requests of 1 MB. The node gives a body 10 s, and its `bad_request` was taken as a refusal for good.

**Fix.** After a submission that failed only after 8 s, the client sends an eighth as much at a time, down to 15 KB, and doubles that after each quick answer.
Giving bodies longer at the node would have let slow senders hold its memory.

**Test.** `a_request_that_is_too_large_for_the_link_is_sent_again_in_parts`, and `tests/regression/run F125`.

**Cost.** The first request on such a link is lost, with its 10 s. One transaction must still arrive within 10 s. Under about 70 kbit/s a megabyte takes longer
than a command waits for progress, so an import there needs `--timeout`.
