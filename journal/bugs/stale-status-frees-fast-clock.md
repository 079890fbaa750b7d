# F231: a stale status let a wrong clock date a vote

**Found by** an independent, model-run test of the clients, as a lead from reading the code. A second such test showed it.

**How it showed.** Behind a balancer with one cut-off node, a device that was a minute slow dated its later vote before its earlier, which then won.

**Cause.** A vote's date is the device's clock, bounded by the time in `/v1/status`. If that was stale there was no bound. So a held vote
from a clock a day ahead would replace any later one.

**Fix.** `time`, in both clients, falls back on reads that only a current node serves. A date always has its bound.

**Test.** `the chain's time comes from a current node…` in `web/test/proxies.test.ts`. For the command,
`tests/regression/cases/api/stale_status_unbounds_vote.py`.

**Cost.** Two more requests after a stale status.
