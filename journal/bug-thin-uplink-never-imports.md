# F125: thin uplink never imports

An independent, model-run test of the clients and the network found it.

**How it shows.** A large import never finishes over an uplink under about 0.8 Mbit/s, and leaves the register half loaded. Resume it from a faster link.

**Cause, as far as known.** Requests of 1 MB from `crates/client/src/submit.rs` meet the node's 10 s for a body, and its `bad_request` is taken as a refusal for good.

**Test.** `known-bugs/cases/clients/thin_uplink_never_imports.py`, which `known-bugs/run F125` runs.

It is open, as there has been no time to try a fix.
