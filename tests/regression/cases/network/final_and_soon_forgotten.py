"""After finality has stalled for longer than the window, a payment is forgotten soon after it is final.

The window is counted from the confirmed block, so the stall's older blocks are outside it when finality
returns. A sender who asks by id until the answer is final gets "not final" and then 404 from every node
that is no archive. The default window is four hours at 2,000 transactions a second. Here it is 30 s.
"""

import time

from harness.addresses import someone
from harness.case import CONTROL, say, until, verdict, wait_for
from harness.loopback import http
from harness.net import Net

net = Net(6, block_time="50ms", settings=["chain.keep_blocks=600"])
payee = net.payee("shop")
net.kill(4, 5)
time.sleep(1)
name = net.json("transfer", payee, 5, "--wait", "confirmed")["id"]


def is_forgotten() -> bool:
    return all(http(f"{net.api(i)}/v1/transactions/{name}")[0] in (404, 410) for i in range(6))


stall = 100 if CONTROL else 900
wait_for(lambda: net.get("/v1/status")["confirmed_height"] > stall, 200, "the stall")
health = [http(f"{net.api(0)}/v1/health{query}") for query in ("", "?at=confirmed")]
say("its health in the stall:", health)
net.start(4)
net.start(5)
wait_for(lambda: net.height() > stall, 90, "the return of finality")
first = net.height()
until(lambda: is_forgotten() or net.height() > first + 1200, 200, 0.2)
blocks = net.height() - first
assert is_forgotten() and net.balance(payee) == 5_000_001 and payee == someone("shop")
assert CONTROL or blocks < 300 or [it[0] for it in health] == [503, 200]
verdict(blocks < 300, f"no node knows the payment {blocks} blocks after it became final")
