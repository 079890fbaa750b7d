# F349: a block that waits for its proof was called gone

**Found by** an independent, model-run test of the changes to history.

**How it showed.** A lone producer with 240 MB free answered 410 for a block of 0.1.0 with one flipped bit in a receipt, until room was made.

**Cause.** The fix of F4 proves a correction by running the chain again, which refuses to write a second state with under 256 MiB free. Any block that had not come within 8 s got 410, as one that the node does not keep. So did one whose proof merely took longer.

**Fix.** A block that is held back gets 503 with the cause.

**Left.** It is served only once there is room. Serving the correction unproved would be F4 again, and a second state on that disk could stop the chain.

**Tests.** `a_block_whose_correction_cannot_be_proved_yet_is_not_called_gone` in `crates/cli/tests/nodes/corrections.rs`, and `tests/regression/run F349`.

**Since then** what was left open has been fixed by [holders' ranges and an offline restore](../restore.md).
