"""An archive that joins a restart which discards its last blocks loses its index by account.

The chain has given up a segment, so that index is all that is left of it. The producer goes back to a backup.
The archive has later blocks, and joins. Its index then has no state to go back to, so it must not start until
it has restored that backup too. It must then list the old payment and the new one, and not the one that was
discarded. With --control no segment is lost.
"""

from harness.addresses import someone
from harness.case import CONTROL, WORK, say, until, verdict
from harness.loopback import http
from harness.net import Net
from harness.operating import lose_disks

net = Net(1, 1, block_time="30ms", settings=["chain.archive=true", "chain.keep_blocks=16"])
history = f"{net.api(1)}/v1/accounts/{someone('ann')}/history"


def amounts() -> list[int]:
    return [int(it["amount"]) // 10**6 for it in http(history)[1].get("entries", [])]


assert net.reach(70)
early = net.json("transfer", someone("ann"), 5)["height"]
assert net.reach(early + 300) and amounts() == [5]
if not CONTROL:
    net.stop()
    for i in 0, 1:
        net.files(i, "whole-*")[(early - 1) // 64].unlink()
    net.up()
    net.forget_missing(0, 1)
net.json("backup", "--home", net.home(0), WORK / "backup")
undone = net.json("transfer", someone("ann"), 6)["height"]
assert net.reach(undone + 300, 1) and amounts() == [5, 6]
net.stop(1)
lose_disks(net, 0)
net.restore(0, WORK / "backup")
net.start(0, trust_disk=True)
assert net.ready(0, 60) == "ready"
assert net.reach(net.json("transfer", someone("ann"), 7)["height"] + 200)
hash = net.get("/v1/status")["timeline"]
said = net.run("chain", "restart", "join", *net.stopped(1), "--hash", hash, net.home(0) / "timeline").stdout
assert "`marrowgate restore`" in said
if not CONTROL:
    net.start(1)
    if net.ready(1) != "exit 78" or "`marrowgate restore`" not in net.whole_log(1):
        verdict(True, "the archive has started, and has lost its histories")
    net.restore(1, WORK / "backup")
net.start(1)
is_whole = until(lambda: amounts() == [5, 7], 40)
say(net.state(1), http(history), net.log(1, 6))
verdict(not is_whole, "the archive has lost its histories", "they are those of the restarted chain")
