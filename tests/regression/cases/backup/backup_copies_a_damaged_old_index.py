"""A backup of an archive of 0.4.0 with a damaged index is called sound.

The archive has given up a segment, so its index by account is all that is left of that. One sector of the
index goes bad. Before the upgrade, the operator backs the home up with this release, which reads no index
in the old form, and reports success. With --control no sector goes bad, and the backup must succeed.
"""

from harness.addresses import decode, someone
from harness.case import BINARY, CONTROL, WORK, fourth_release, say, verdict
from harness.loopback import http
from harness.net import Net

net = Net(block_time="20ms", settings=["chain.archive=true", "chain.keep_blocks=16"], binary=fourth_release())
assert net.reach(70)
early = net.json("transfer", someone("ann"), 5)["height"]
# That release saves its index every 1,024 blocks.
assert net.reach(1100) and http(f"{net.api(0)}/v1/accounts/{someone('ann')}/history")[1]["entries"]
net.stop()
net.files(0, "whole-*")[(early - 1) // 64].unlink()
net.up()
net.forget_missing(0)
net.stop()
net.binary = BINARY
for file in [] if CONTROL else net.files(0, "from-*"):
    if (at := file.read_bytes().find(decode(someone("ann")))) >= 0:
        with open(file, "r+b") as opened:
            opened.seek(at)
            opened.write(bytes(32))
done = net.run("backup", "--home", net.home(0), WORK / "backup")
say(done.stderr)
assert not done.returncode or (not CONTROL and "index by account" in done.stderr)
verdict(not CONTROL and not done.returncode, "a damaged index is backed up as sound", "the report is true")
