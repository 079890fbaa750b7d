# F171: one call runs the audit out of memory

**Found by** an independent, model-run test of the upgrade and the engine.

**How it showed.** One long call, for 0.15 coins, made `audit` run out of memory for ever.

**Cause.** Check P6 runs a call again in one piece, and held all that it wrote and kept. Nodes had saved that a step at a time.

**Fix.** The run is given up at 256 MiB, and the report does not count it as run again.

**Test.** `a_call_that_holds_too_much_in_one_piece_is_not_counted_as_run_again` in `crates/audit/tests/audit/alarms.rs`, and `tests/regression/run F171`.

**Cost.** Such a call is checked only by the replay of its steps.
