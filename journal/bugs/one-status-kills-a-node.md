# F43: looking up one transaction killed any node

**Found by** an independent, model-run test of the ledger and the VM.

**How it showed.** A call emitted 700 events of four bytes, each of which claimed a list of a million units. A request for its status killed
a node that had 2 GiB, and did so again after a restart.

**Cause.** Each decoded value might take 64 MiB, but nothing bounded the values of one reply, or those of all replies.

**Fix.** A call's result and events share 8 MiB, and those past that come as bytes alone. That depends on the receipt alone, so every node
gives the same. The memory is also drawn from a budget for all requests as it grows, and there the answer is 429, never a shorter reply.
A view's result and a call's arguments draw on such a budget too. A name counts with its escapes, which can make it six times as long.

**Test.** `memory::events_that_are_huge_as_json_come_as_bytes`, which failed before the fix.

**Cost.** None that was seen.
