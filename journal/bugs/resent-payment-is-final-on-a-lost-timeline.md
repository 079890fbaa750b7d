# F3216: a stale node calls a lost payment final

**Found by** a model-run test of 0.6.0.

**How it showed.** A follower that had not joined a restart answered a resend with "succeeded, final", although the request demanded a current node.

**Cause.** A submission's unmet demands only softened refusals. A gateway ignored them.

**Fix.** Neither gives a status from a block unless the demands are met. See [heights and timelines](../heights-and-timelines.md).

**Test.** `tests/regression/run F3216`.

**Cost.** During a halt, a resend with `max_age_ms` gets `in_doubt` even if the payment was final before.
