# F163: a time-out was ignored without finality

**Found by** an independent, model-run test of the clients, commands and sheets.

**How it showed.** While blocks were confirmed and not final, `treasury approve --timeout 5s` waited for ever.

**Cause.** `--timeout` turned off the command's own limit, and left it to each wait to keep the time. One had none.

**Fix.** Such work now ends 2 s after `--timeout` has passed without progress, whatever it waits for.

**Test.** `a_treasurys_command_keeps_its_time_out_while_an_earlier_call_is_not_final` in `crates/cli/tests/nodes/api/finality.rs`.

**Cost, and what is left.** A payment whose earlier call is not final still cannot be approved until it is.

**Since then.** The fix of F321 leaves that only after a failed or cancelled attempt.
