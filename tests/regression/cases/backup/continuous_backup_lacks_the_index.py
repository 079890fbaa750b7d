"""A continuous backup does not hold the index by account, even when that cannot be made again.

An archive gives up a segment before its backup begins, and later loses its disk. After the restore it cannot
list a payment that it listed before. With --control no segment is lost.
"""

from harness.addresses import someone
from harness.case import CONTROL, WORK, say, until, verdict
from harness.loopback import http
from harness.operating import await_backup, lose_disks, name_place
from harness.operators import Operators

net = Operators(1, 0, "20ms", settings=["chain.archive=true", "chain.keep_blocks=16"])
history = f"{net.api(0)}/v1/accounts/{someone('ann')}/history"
assert net.reach(200)
net.json("transfer", someone("ann"), 5)
assert net.reach(net.height() + 300) and http(history)[1]["entries"]
net.stop(0)
if not CONTROL:
    net.files(0, "whole-*")[1].unlink()
name_place(net, 0, WORK / "place")
net.up()
if not CONTROL:
    net.forget_missing(0)
await_backup(net, 0, net.height())
lose_disks(net, 0)
net.restore(0, WORK / "place")
net.start(0, trust_disk=True)
assert net.ready(0, 60) == "ready" and until(lambda: http(history)[0] == 200, 30)
say(page := http(history)[1])
verdict(not page["entries"], "the restored archive cannot list an old payment", "it lists the payment")
