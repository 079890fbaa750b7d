"""A payout that waits because others hold every place is stalled, locks nothing, and raises no alert.

docs/reference/treasury.md names this as the way in which strangers stall an unreserved payout (every treasury
is so after the upgrade). `marrowgate_urgent_computations` counts only live calls (http/src/metrics.rs), and
LongLines needs 100,000 calls. Real Prometheus, with deploy/alerts.yml at 15 s. --control stalls the same
payout the other way, by outbidding it, and the alert fires.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from harness.addresses import sheet, someone
from harness.case import CONTROL, until, verdict
from harness.operators import Operators

net = Operators(1, 0, "2s", sets=["block_units=1000", "max_live=2"])
rows = sheet([(f"m{i}", someone(f"m{i}"), 1) for i in range(15_000)])
keys = [net.user(10_000)[0] for _ in range(3)]
with ThreadPoolExecutor(3) as pool:
    funds = list(pool.map(lambda key: net.json("treasury", "create", rows, key=key)["treasury"], keys))
for treasury in funds:
    net.json("transfer", treasury, 1000)
firing = net.prometheus()


def pay(i: int, *more: str) -> Any:
    return net.json("treasury", "dividend", funds[i], 100, "--id", "q", "--wait", "none", *more, key=keys[i])[
        "id"
    ]


for i in range(1 if CONTROL else 2):
    pay(i, "--tip", "0.001" if CONTROL else "0")
time.sleep(5)
ours, began = pay(2), time.time()
fired = until(lambda: [it for it in firing() if "Payout" in it or "Lines" in it], 120, 1)
net.run("status", ours)
stalled = net.get(f"/v1/transactions/{ours}")["status"] != "succeeded"
verdict(
    stalled and not fired,
    f"the payout has not moved for 120 s; firing: {firing()}",
    f"{fired} after {time.time() - began:.0f} s",
)
