"""`bank assign` is sent and runs out of units once the fund has over 200 proposals.

An assignment reads every proposal of the board's term, at about 9 units each, but prepays 2,000. Its trial
has 5,000, so it passes. Here a clerk has proposed 260 small payments. With --control there are 20.
"""

from concurrent.futures import ThreadPoolExecutor

from harness.addresses import sheet
from harness.case import CONTROL, verdict
from harness.net import Net
from harness.refunds import correct

net = Net(block_time="100ms")
(key, old), (_, new), (clerk, bens) = net.user(), net.user(), net.officer()
treasury = net.treasury(sheet([("ada", old, 10), ("ben", bens, 10)]))["treasury"]
net.json("treasury", "bank", "offer", treasury, "--currency", "EUR")
net.json("treasury", "appoint", treasury, bens, "--clerk")
net.json("treasury", "cash-out", treasury, 300, key=key)
net.json("treasury", "rekey", treasury, "ada", new)
for ben in old, bens:
    correct(net, treasury, {"ben": ben})
withdraw, count = ("treasury", "withdraw", treasury, bens), 20 if CONTROL else 260
with ThreadPoolExecutor(8) as pool:
    list(pool.map(lambda i: net.json(*withdraw, 1 + i, "--id", f"w{i}", key=clerk), range(count)))
assigned = net.run("treasury", "rekey", treasury, "--lost", "ada", old)
assert assigned.returncode == 0 or "units" in assigned.stderr
verdict(assigned.returncode, "the assignment ran out of units", "it is assigned")
