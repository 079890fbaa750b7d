"""A lone archive producer is restored, and `data/accounts`, which a backup does not hold, is left in place
(the docs move all of data/). Its account history then answers 200 as of block 1,024 of the lost branch, far
above its final height. It can omit new final deposits, so it does not add up to the balance, and a program
that watches for deposits misses them.

history/accounts/books.rs `open` takes its saved tip without comparing it with the node's final chain.
--control moves all of data/ aside first.
"""

import shutil
import time

from harness.addresses import someone
from harness.case import CONTROL, WORK, say, verdict
from harness.loopback import http
from harness.operators import Operators

net = Operators(1, 0, "20ms", settings=["chain.archive=true"])
shop = someone("shop")
net.json("transfer", shop, 1)
net.json("backup", "--home", net.home(0), WORK / "backup")
net.json("transfer", shop, 50)
assert net.reach(1100)
time.sleep(1)
net.stop(0)
data = net.home(0) / "data"
for part in [""] if CONTROL else ["chain", "history"]:
    shutil.rmtree(data / part)
shutil.copytree(WORK / "backup", data, dirs_exist_ok=True)
net.start(0, trust_disk=True)
net.ready(0)
net.json("transfer", shop, 2)
time.sleep(2)
status, page = http(f"{net.api(0)}/v1/accounts/{shop}/history")
say("final height", net.height(), "balance", net.balance(shop), "history", status, page)
total = sum(int(it["amount"]) for it in page.get("entries", []))
is_wrong = status == 200 and (page["height"] > net.height() or total != net.balance(shop))
verdict(is_wrong, f"the history adds up to {total}, as of block {page.get('height')}", "no history is wrong")
