# A panic in any request stopped the node

**Found by** a model-run reading of the code. No request is known to cause one.

**Cause.** Any panic ends the process, since a node that has lost a thread must not go on.

**Fix.** Work in the API's lanes only reads and computes: look-ups, decoding, views and simulations. A panic there is logged, and its request gets 500.

**Test.** `a_bug_in_a_lane_fails_only_its_request`, with a planted panic, which failed without the fix. It does not cover the process's hook.

**Left.** A panic in a handler outside the lanes still stops the node. Those tasks hold verdicts that others wait for.

**Since then.** The fix of F178 covers those handlers.
