"""`restore` reports success, though the only index by account that it was given is damaged.

An archive has given up a segment, and has one full backup since, which loses a file of its index. The archive
loses its disk. `restore` needs no --partial, so nothing makes the operator look for another backup, and the
old histories are gone. With --control the backup is sound, and the restore must succeed.
"""

from harness.addresses import someone
from harness.case import CONTROL, WORK, verdict, wait_for
from harness.loopback import http
from harness.net import Net
from harness.operating import lose_disks

net = Net(block_time="20ms", settings=["chain.archive=true", "chain.keep_blocks=16"])
assert net.reach(70)
early = net.json("transfer", someone("ann"), 5)["ended_height"]
assert net.reach(early + 300)
wait_for(lambda: http(f"{net.api(0)}/v1/accounts/{someone('ann')}/history")[1].get("entries"))
net.stop()
net.files(0, f"whole-{(early - 1) // 64:09}")[0].unlink()
net.up()
net.forget_missing(0)
net.json("backup", "--home", net.home(0), WORK / "backup")
if not CONTROL:
    min((WORK / "backup/accounts/lines").iterdir()).unlink()
lose_disks(net)
done = net.run("restore", "--home", net.home(0), WORK / "backup")
assert not done.returncode or (not CONTROL and "index by account" in done.stderr)
net.restore(0, WORK / "backup", "--partial")
verdict(not CONTROL and not done.returncode, "the restore succeeds with a damaged index", "it is right")
