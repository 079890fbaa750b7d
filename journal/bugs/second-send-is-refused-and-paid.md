# F1062: a second send is refused, and the first is paid

**Found by** an independent, model-run test of the connectors.

**How it showed.** With its first request held in a proxy, the TypeScript client refused the same bytes as `cannot_pay`. The first copy was then paid.

**Cause.** A copy was noted only when its request had ended.

**Fix.** The client counts each transaction's copies before they leave. It looks at the count again after its check of funds and after a refusal, since another submission may have left meanwhile. Copies are counted by id, because a passkey signs the same transaction differently each time.

**Test.** `tests/regression/run F1062`.
