# F1052: `--to` leaves out its last second

**Found by** an independent, model-run test of the clients.

**How it showed.** Two statements, one to a second and one from the next, both lacked a payment of that second.

**Cause.** A day was extended to its last millisecond, but a time was not.

**Fix.** A date is parsed as the range that it names. `--from` takes its start and `--to` its end.

**Test.** `tests/regression/run F1052`.
