# F2462: small dividend needs a whole simulation

**Found by** an independent, model-run test of assigned refunds.

**How it showed.** A node with a low `api.max_simulation_units` no longer lets a small treasury pay a dividend.

The whole trial that is meant for returns is run for any call of the fund that prepays up to 42,000 units,
and the node's refusal ends the command. With --control the node has its default limit.

**Cause.** crates/cli/src/commands/treasury/trial.rs Trial::of simulates whole any call of the fund with up to 42,000 units, not only returns, and `?` passes on the node's refusal. It needs api.max_simulation_units between 5,000 and the payout's units, far below the default.

**Fix.** None has been tried yet.

**Test.** [`treasury/small_dividend_needs_a_whole_simulation`](../../tests/regression/cases/treasury/small_dividend_needs_a_whole_simulation.py), which is expected to fail.
