# F83: waits do not keep their time-outs

**Found by** an independent, model-run test of the API, the clients and the commands.

**How it showed.** A simulation hung for 600 s on a paused node. A wait that had sat out 30 s of a halt gave
up at its node's restart. TypeScript's `wait` never ended for a payment from before its node's history.

**Cause.** A lone node was never asked whether it was still there. The halt counted against the patience for a
node that is down. Only the Rust client looked at `first_height`.

**Fix.** A view or simulation asks for the node's status every 2 s, and fails when that does. The patience for
a node that is down counts from the last word of the halt. TypeScript gives `OutcomeUnknown` once its patience
has passed at a node with a gap.

**Test.** `crates/client/tests/silence.rs`, `a_wait_that_has_sat_out_a_halt_still_sits_out_a_restart` in
`crates/client/src/client.rs`, and the last test of `web/test/refusals.test.ts` failed without the fix.

**Cost, and what is left.** A paused node ends a simulation after 32 s, whatever `--timeout` says. TypeScript
does not go on to ask its other nodes about the old payment.
