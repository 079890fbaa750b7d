"""A dividend costs its officer many times its printed greatest fee, if the price changes meanwhile.

docs/reference/treasury.md: the command "first prints the most that this can be". It works that out at the
price of the moment, and the signed call names no price. Here a rise from 1 to 100 is decided, and `chain
show` lists it, but it has yet to take effect. The officer's follower accepts the call, and its link to the
producer stalls for three seconds. With --control the rise has taken effect before the command begins.
"""

import json
import time
from subprocess import PIPE

from harness.addresses import crowd, sheet
from harness.case import CONTROL, capture, spawn, verdict, wait_for
from harness.laggard import Laggard

link = Laggard(block_time="2s")
net = link.net
treasury = net.treasury(sheet(crowd(1000)))["treasury"]
net.json("chain", "propose", "--set", "unit_price=100", "--wait", "none", key=net.home(0) / "key.json")
wait_for(lambda: (it := net.get("/v1/chain", 1))["changes"] and it["epoch"] == CONTROL)
link.delay = 3
words = ("--json", "treasury", "dividend", treasury, 10, "--id", "q1")
command = spawn(*net.command(*words, api=net.api(1)), stdout=PIPE, stderr=PIPE, text=True)
time.sleep(3)
link.delay = 0
paid, notes = command.communicate()
fee, most = int(json.loads(paid)["fee"]), int(capture(r"at most (\S+)", notes).replace(".", ""))
verdict(fee > most, f"the fee was {fee} base units, and the command said at most {most}")
