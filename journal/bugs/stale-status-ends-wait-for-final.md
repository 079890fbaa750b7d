# F267: a stale status ends the wait for finality

**Found by** an independent, model-run test of the clients and connectors.

**How it showed.** Behind a balancer, with two of five producers cut off, `import` and `move` that were run again said `already_done` under `--wait final`, with nothing final.

**Cause.** The fix of F204 asked `/v1/status` which height to wait for. A cut-off node answers that too, with its own old height.

**Fix.** The height is the highest that the command's own reads named.

**Test.** `tests/regression/run F267`.

**Cost.** None.
