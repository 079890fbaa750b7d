# F305: a rolling restart fills blocks with repeats

**Found by** an independent, model-run test of the core.

**How it showed.** One producer had a crowd of calls to a locked contract, and each producer was restarted in turn. Up to 98% of those calls' share of a block was then repeats, and acknowledged calls waited 78 s.

**Cause.** Each stop hands the whole pool on, so soon all producers queued the same calls. Nothing took a call out of a queue once a block held it.

**Fix.** A producer seals such a call only if its pool still has it. The longest wait fell to 44 s.

**Tried.** Dropping each batch whose calls blocks have all had from others. In the simulator it gained up to 6 s more where all nodes queue the calls in one order. But a hand-over sorts them by nonce, so with many senders
batches overlap only in part. It was left out.

**Tests.** `a_rolling_restart_does_not_leave_a_crowd_of_calls_behind_its_own_copies` in `crates/sim/tests/cluster/admission/custody.rs` (58 s before, 40 s after), and `tests/regression/run F305`.

**Cost.** One look-up for each such call as it is sealed.

**Limit.** The wait is still above the 30 s of a network at rest. A call that two producers have sealed before a block holds it is repeated, and a restarted one seals its last batches again.
