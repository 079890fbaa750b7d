"""`backup` and `backup verify` succeed although the only copy of the given-up blocks' entries has been lost.

An archive has given up a segment, so only its index by account still lists Ann's payment. The file with
that entry is lost. A damaged one would make `backup` fail, and tell the operator to keep the earlier
backups. A lost one passes for a file that the node has pruned, although this index is far too small for
that. So the new backup is called sound, and restores no history for Ann. With --control no file is lost.
"""

from harness.addresses import someone
from harness.case import CONTROL, WORK, say, until, verdict
from harness.loopback import http
from harness.net import Net
from harness.operating import lose_disks

net = Net(block_time="30ms", settings=["chain.archive=true", "chain.keep_blocks=16"])
history = f"{net.api(0)}/v1/accounts/{someone('ann')}/history"


def amounts() -> list[int]:
    return [int(it["amount"]) // 10**6 for it in http(history)[1].get("entries", [])]


assert net.reach(70)
early = net.json("transfer", someone("ann"), 5)["height"]
assert net.reach(early + 300) and amounts() == [5]
net.stop(0)
net.files(0, "whole-*")[(early - 1) // 64].unlink()
if not CONTROL:
    min((net.home(0) / "data/accounts/lines").iterdir()).unlink()
net.up()
net.forget_missing(0)

if net.run("backup", "--home", net.home(0), WORK / "backup").returncode:
    verdict(False, "the backup fails")
is_passed = net.run("backup", "verify", WORK / "backup").returncode == 0
lose_disks(net)
net.restore(0, WORK / "backup")
net.start(0, trust_disk=True)
assert net.ready(0, 60) == "ready"
is_listed = until(lambda: amounts() == [5], 20)
say(http(history), net.log(0, 3))
verdict(is_passed and not is_listed, "a backup that lacks entries is called sound", "the history is restored")
