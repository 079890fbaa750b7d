"""`backup` and `backup verify` call an index by account of 0.4.0 sound without reading it.

An archive of 0.4.0 has given up a segment, and its index has a bad sector. Its operator stops it, installs
this release, and makes the full backup that the changelog asks for, which is to fail if the index is
damaged. Both commands succeed. An archive that is restored from that backup cannot list Ann's payment. With
--control the sector goes bad after the node has converted the index, and `backup` fails as it should.
"""

from harness.addresses import someone
from harness.case import BINARY, CONTROL, WORK, fourth_release, say, until, verdict, wait_for
from harness.loopback import http
from harness.net import Net
from harness.operating import lose_disks

net = Net(block_time="20ms", settings=["chain.archive=true", "chain.keep_blocks=16"], binary=fourth_release())
history = f"{net.api(0)}/v1/accounts/{someone('ann')}/history"


def amounts() -> list[int]:
    return [int(it["amount"]) // 10**6 for it in http(history)[1].get("entries", [])]


assert net.reach(70)
early = net.json("transfer", someone("ann"), 5)["height"]
assert net.reach(1100) and amounts() == [5]  # Release 0.4.0 saves its index every 1,024 blocks.
net.stop(0)
net.files(0, "whole-*")[(early - 1) // 64].unlink()
net.up()
net.forget_missing(0)
wait_for(lambda: amounts() == [5])
if CONTROL:
    net.upgrade()
    wait_for(lambda: amounts() == [5])
net.stop(0)
net.binary = BINARY
lines = min((net.home(0) / "data/accounts/lines").iterdir())
lines.write_bytes(lines.read_bytes()[:32].ljust(lines.stat().st_size, b"\0"))

if net.run("backup", "--home", net.home(0), WORK / "backup").returncode:
    verdict(False, "the backup fails")
is_passed = net.run("backup", "verify", WORK / "backup").returncode == 0
lose_disks(net)
net.restore(0, WORK / "backup")
net.start(0, trust_disk=True)
assert net.ready(0, 60) == "ready"
is_listed = until(lambda: amounts() == [5], 20)
say(http(history), net.log(0, 3))
verdict(
    is_passed and not is_listed, "a backup with a damaged index is called sound", "the history is restored"
)
