"""An archive whose index has to pass given-up blocks lists nothing ever again.

An archive loses a segment that nobody else has, and its index with it. Its operator gives the segment up. The
new index cannot run those blocks, so every history answers 503 for good, for new payments too. It must list
what came before and what comes later, and refuse to pass over what it cannot know. Once the segment is
back, it must list everything. With --control only the index is lost.
"""

import shutil

from harness.addresses import someone
from harness.case import CONTROL, WORK, say, until, verdict
from harness.loopback import http
from harness.net import Net

net = Net(block_time="20ms", settings=["chain.archive=true", "chain.keep_blocks=16"])
history = f"{net.api(0)}/v1/accounts/{someone('ann')}/history"


def amounts(query: str) -> list[int]:
    return [int(it["amount"]) // 10**6 for it in http(f"{history}?{query}")[1].get("entries", [])]


early = net.json("transfer", someone("ann"), 5)["height"]
assert net.reach(early + 200)
net.json("transfer", someone("ann"), 6)
assert net.reach(early + 500)
net.stop(0)
shutil.rmtree(net.home(0) / "data/accounts")
lost = net.files(0, "whole-*")[(early - 1) // 64 + 1]
if not CONTROL:
    shutil.move(lost, WORK / "segment")
net.up()
if not CONTROL:
    net.forget_missing(0)
if not until(lambda: http(history)[0] == 200, 20):
    verdict(True, "no history is listed any more", "")
time = net.block(net.json("transfer", someone("ann"), 7)["height"])[1]["time"]
assert amounts(f"from_time={time}") == [7] == amounts("before=now")[-1:]
first = http(history)[1]
rest = http(f"{history}?cursor={first['cursor']}")
say(first, rest)
assert CONTROL or (amounts("") == [5] and first["more"] and rest[0] == 410)
net.stop(0)
if not CONTROL:
    shutil.move(WORK / "segment", lost)
net.up()
is_whole = until(lambda: amounts("") == [5, 6, 7], 30)
verdict(not is_whole, "no history is whole although every block is back", "all that can be known is listed")
