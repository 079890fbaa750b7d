"""Three producers of four get new disks, each only after the last is ready and voting again, and final blocks
are lost for good.

A producer votes before it has its pieces of history back, so the one that is left has half of each segment.
Empty disks are promised to cost no safety, and the network to keep every final block. With --archive a
follower holds every block, and the producers still never get them back. With --control the operator also
waits for marrowgate_lacking_segments to be 0. The chain has 80 MB of history, and the links carry 100 Mbit/s.
"""

import re
import shutil
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness.addresses import someone
from harness.case import CONTROL, say, sh, verdict, wait_for
from harness.faults import require_namespaces
from harness.load import bulk
from harness.net import Net

ARCHIVE = "--archive" in sys.argv
net = Net(
    4,
    int(ARCHIVE),
    block_time="100ms",
    sets=["ordinary_units=1000000"],
    settings=["chain.archive=false", "chain.keep_blocks=16"],
    start=False,
)
if ARCHIVE:
    net.edit(4, "archive = false", "archive = true")
net.up()
paid = net.json("transfer", someone("payee"), 5)
bulk(net, 80, 20)
last = net.height()
wait_for(lambda: net.height() > last + 130)
heights = [paid["height"], 30, 100, 164]


def held(i: int) -> list[str]:
    return [
        f"{it.name}:{it.stat().st_size >> 10}K"
        for it in net.files(i, "*")
        if re.match("whole|piece|blocks", it.name)
    ]


wait_for(lambda: not any(net.files(i, "whole-00000000[0-2]") for i in range(4)), 60, "the sharing of history")
say("node 3 holds", *held(3))
require_namespaces()
sh("sh", "-c", "tc qdisc add dev lo root tbf rate 100mbit burst 256k latency 20ms")


def replace_disk(i: int) -> None:
    net.kill(i)
    shutil.rmtree(net.home(i) / "data")
    net.start(i)
    wait_for(
        # With an archive nobody waits for the pieces, so that they are lost and only it can give them.
        lambda: net.metrics(i).get("voting") == 1 and (ARCHIVE or net.get("/v1/status", i).get("ready")),
        60,
        f"node {i} voting",
    )
    if CONTROL:
        wait_for(lambda: net.metrics(i).get("lacking_segments") == 0, 60)
    say(f"node {i} votes, and lacks", net.metrics(i).get("lacking_segments"), "segments")


for i in range(3):
    replace_disk(i)
deadline = time.time() + 45
while any(lacking := [net.metrics(i).get("lacking_segments") for i in range(4)]) and time.time() < deadline:
    time.sleep(1)
say("node 0 holds", *held(0))
say("lacking segments:", lacking, net.states())
with ThreadPoolExecutor(30) as pool:
    asked = {height: [pool.submit(net.block, height, i) for i in range(net.count)] for height in heights}
answers = {height: [it.result()[0] for it in row] for height, row in asked.items()}
say("each node's answer, by block:", answers)
lost = [height for height, row in answers.items() if 200 not in row[:4]]
verdict(bool(lost), f"no producer can give the final blocks {lost}", "every block is served")
