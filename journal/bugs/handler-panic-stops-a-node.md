# F178: a panic in a request's handler stops a node

A model-run reading of the code found it. No request is known that causes such a panic.

**Cause.** A node stops on any panic, so that it never goes on without one of its threads. Only work in the API's lanes was exempt. A bug in parsing a request, or in a handler's own code, would have let anybody stop a producer.

**Fix.** `crates/http/src/panics.rs` contains a panic in a lane, in a request, or in its connection. The request gets `internal`. A submission gets `in_doubt`, since its transactions may have been stored. A stream is closed. The mark belongs to the task, so other tasks on the same thread are not exempt.

**Test.** `a_bug_is_contained_in_its_own_request_and_in_no_other_task`. It tests the mechanism alone, as the program has no panic to ask for.

**Cost.** A thread-local is set around each poll of a request and of a connection. That has not been timed.

**Left, on purpose.** A panic in a task that serves many requests, such as the gathering of submissions or the indexer, still stops the node. Without that task, requests would wait for ever.
