"""A stranger's useless top-ups hold up a reserved treasury's payout, and cost next to nothing.

Top-ups are 'urgent', like a board's calls, and a node has one urgent queue, of a quarter of a block. A top-up
weighs 2,037 units and costs 37, so 614 fill it. The board's call is then an ordinary one, behind the rest of
the flood. Those of one request share a nonce, which admission allows, so only one of them pays. The flood
stays below what a node refuses. Four producers, default genesis. --control leaves the flood out.
"""

import itertools
import threading
import time

from harness.addresses import sheet, someone
from harness.case import CONTROL, until, verdict
from harness.net import Net
from harness.signing import COIN, Account, submit, top_up

net = Net(4, block_time="2s")
made = net.treasury(sheet([(f"m{i}", someone(f"m{i}"), 1) for i in range(1000)]))
fund = made["treasury"]
assert net.get(f"/v1/contracts/{fund}")["reserved"]


def flood(i: int, stranger: Account) -> None:
    for nonce in itertools.count():
        until(lambda: net.get("/v1/status", i).get("pending", 0) <= 3000, 600)
        taken = submit(net, i, [stranger.sign(top_up(10**6 + n, 1, 0), nonce) for n in range(200)])
        time.sleep(0.02 if taken else 0.5)


for i, stranger in enumerate([Account(net, COIN) for _ in range(0 if CONTROL else 4)]):
    threading.Thread(target=flood, args=(i, stranger), daemon=True).start()
time.sleep(8)
waits = []
for n in range(3):
    before = net.height()
    id = net.json("treasury", "dividend", fund, 10, "--id", f"d{n}", "--wait", "none")["id"]
    waits.append(net.ended(id)["started_height"] - before)
verdict(min(waits) > 2, f"the reserved payouts began after {waits} blocks")
