"""Restored producers give up their final blocks for the lost branch of a newcomer that has jumped.

As in jumped_newcomer_stops_restored_producers, but the newcomer keeps running, and the restored chain has not
yet completed a segment of its own. A payment is final on it. One producer is restarted. They all believe the
newcomer's change, nobody can tell for 20 s whether its state follows their blocks, and they jump to it. Their
logs then ask for --trust-disk, with which they go on from the lost branch. The payment is sent again from an
inbox, and lands in another block. With --control the newcomer has run every block, and stops.
With --seed they have it among their seeds, so they do believe it, but must keep their blocks.
"""

import json
import sys

from harness.addresses import someone
from harness.case import CONTROL, WORK, capture, say, until, verdict, wait_for
from harness.changing import Changing
from harness.operating import lose_disks

net, restored, newcomer = Changing(4, 1, "50ms"), (0, 1, 2), 4
assert net.reach(10)
net.json("backup", "--home", net.home(0), WORK / "backup")
if not CONTROL:
    lose_disks(net, newcomer)
assert net.reach(1200, seconds=200)
if not CONTROL:
    net.start(newcomer)
assert net.ready(newcomer) == "ready" and net.change("--add", net.home(newcomer) / "card.json")
wait_for(lambda: net.metrics(newcomer).get("voting") == 1 and net.whole(newcomer))
assert net.reach(net.height() + 20, newcomer)
net.kill(*range(5))
lose_disks(net, *restored)
net.options = ["--ignore-followers"]
for i in restored:
    net.json("restore", "--home", net.home(i), WORK / "backup")
    net.start(i, trust_disk=True)
assert all(net.whole(i) for i in restored) and net.reach(net.height() + 3)
net.stop(*restored)
net.options = []
is_seed = "--seed" in sys.argv
for i in restored:
    if is_seed:
        net.set_seeds(i, *restored, newcomer)
    net.start(i)
assert all(net.whole(i) for i in restored)
paid = net.json("transfer", someone("ann"), 5)
net.start(newcomer)
wait_for(lambda: not net.alive(newcomer) or net.get("/v1/status", newcomer).get("peers") == 3)
assert net.reach(net.height() + 5)
net.stop(2)
until(lambda: not net.alive(newcomer) or "a change of the chain is final" in net.whole_log(0), 10)
net.start(2)
if is_seed:
    ends = "jumps to a later final state", "stays at final block"
    wait_for(
        lambda: (
            not net.alive(newcomer) or all(any(it in net.whole_log(i) for it in ends) for i in restored[:2])
        ),
        90,
    )
    say(net.states(), net.log(0, 9))
    has_jumped = any(ends[0] in net.whole_log(i) for i in restored)
    verdict(has_jumped, "a producer has set its final blocks aside", "they keep their blocks")
until(lambda: not net.alive(newcomer) or all(net.height(i) >= net.height(newcomer) for i in restored), 60)
say(net.states(), net.log(0, 9))
if net.alive(newcomer):
    net.stop(*restored)
    for i in restored:
        net.start(i, trust_disk=True)
assert net.reach(max(map(net.height, (0, newcomer))) + 10)
id = capture(r'"(?:transaction|id)": "([0-9a-f]{64})"', json.dumps(paid))
now = net.ended(id, 20)
say(net.states(), now, net.log(0, 4))
before, after = paid["ended_height"], now.get("ended_height")
verdict(before != after, f"a payment that was final in block {before} is now in {after}", "its block stands")
