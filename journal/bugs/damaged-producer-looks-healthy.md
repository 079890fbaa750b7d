# F1641: damaged producer looks healthy

**Found by** an independent, model-run test of the second fixes of recovery and backups.

**How it showed.** While one producer of four is down, another that has met damaged state answers 500 and calls itself
healthy.

It rightly puts off stopping. But its health and its metric `ready` say that all is well, so a balancer
keeps sending members to it. This is recovery/damaged_state_looks_healthy again. With --control all four are
up.

**Cause,** from reading the code. Since the fix of F1276 it runs on, and its damage never reaches the verdict on health. Stopping, as before that fix, could end the chain.

**Fix.** The view carries the damage, so `/v1/health` answers 503 with the cause, and `marrowgate_ready` is 0. The node still votes and answers what it can. Withdrawing its readiness was weighed, but one bad sector would then close a lone producer to all clients.

**Test.** [`recovery/damaged_producer_looks_healthy`](../../tests/regression/cases/recovery/damaged_producer_looks_healthy.py).
