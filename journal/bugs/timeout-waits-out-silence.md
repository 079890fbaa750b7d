# F255: a short time-out waited out a silent proxy

**Found by** an independent, model-run test of the clients.

**How it showed.** A command with `--timeout 2s` took 30 to 62 s before it had sent anything.

**Cause.** The time-out bounded retries and the wait for a block. Each try of a read still had 30 s, and a command makes several whose failure it ignores.

**Fix.** From its first request on, no try of a command outlasts `--timeout` by more than 2 s. After one has run out, later ones get half a second until a reply comes.

**A first fix left simulations out**, since a long one cannot be told from a lost one. But whoever gives a time-out has said how long is too long. A view or a simulation
now has that limit too, and its own error. A treasury's `--dry-run` had made a client with no limit at all.

**Cost.** A command whose simulation needs more than its `--timeout` fails, and sends nothing.

**Test.** `a_series_of_requests_into_silence…` and `a_simulation_keeps_to_the_reply_limit…` in `crates/client/tests/silence.rs`, and `tests/regression/run F255`.
