# F23: fast clocks halt the chain

The project's own records admitted it.

**How it shows.** Most clocks are an hour ahead for 3 s, and there is no block for an hour. So too if the genesis was assembled on a fast clock, and nothing says why.

**Cause, as far as known.** `crates/cli/src/commands/genesis.rs` takes the genesis's time from the machine that assembles it.

**Test.** `tests/regression/cases/consensus/clocks_set_right_halt.py`, `tests/regression/cases/consensus/genesis_from_a_fast_clock.py`, which `tests/regression/run F23` runs. The first part is fixed by the change for F60, and its case is a regression test. What follows is about the genesis.

**Fix.** The log, `/v1/health` and `/v1/status` say how far in the future the genesis is, and what to do. `a_genesis_in_the_future_is_named_in_the_log_and_the_status` shows it.
The chain still waits: a block's time never precedes its parent's, and the genesis's time is in its hash. Nothing has happened on such a chain, so assembling it again loses nothing.
