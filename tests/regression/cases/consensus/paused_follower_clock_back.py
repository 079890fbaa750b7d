"""A follower whose wall clock lost the time of a pause (a frozen VM, or a fast clock set right meanwhile)
gives an old balance as current.

It is stopped for 12 s, someone is paid, and its clock goes back 12 s. Requests that wait in its sockets, with
max_age_ms=1000, get a balance of 0 unmarked. --control leaves the clock alone.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness.addresses import someone
from harness.case import CONTROL, say, verdict
from harness.faults import set_clock, with_clock
from harness.loopback import http
from harness.net import Net

net, offset = Net(1, 1, "1s", start=False), 0
net.start(0)
net.start(1, *with_clock(1))
assert [net.ready(0), net.ready(1)] == ["ready"] * 2
wrong: list[object] = []
for n in range(3):
    shop = someone(f"shop{n}")
    net.signal(signal.SIGSTOP, 1)
    began = time.time()
    time.sleep(1)
    net.json("transfer", shop, 5)
    time.sleep(max(0, began + 11.5 - time.time()))
    set_clock(1, offset := offset - 12 * (not CONTROL))
    with ThreadPoolExecutor(5) as pool:
        asks = [pool.submit(http, net.api(1) + f"/v1/accounts/{shop}?max_age_ms=1000") for _ in range(5)]
        time.sleep(max(0, began + 12 - time.time()))
        net.signal(signal.SIGCONT, 1)
        say(replies := [(s, r.get("balance"), r.get("stale")) for s, r in (it.result() for it in asks)])
    wrong += [it for it in replies if it == (200, "0", None)]
    net.ready(1)
    time.sleep(3)
verdict(wrong, f"{len(wrong)} answers lacked a payment that was final 10 s before", "no old answer")
