"""A backup of an archive with a damaged index is called sound, and restores without its oldest histories.

The archive has given up a segment, so its index by account is all that is left of that. One sector of the
index goes bad. `backup` hashes the bad bytes into its manifest, and `backup verify` calls it sound, so
nothing tells the operator to keep the last good backup. With --control no sector goes bad.
"""

import shutil

from harness.addresses import decode, someone
from harness.case import CONTROL, WORK, say, until, verdict
from harness.loopback import http
from harness.net import Net

net = Net(block_time="30ms", settings=["chain.archive=true", "chain.keep_blocks=16"])
history = f"{net.api(0)}/v1/accounts/{someone('ann')}/history"


def amounts() -> list[int]:
    return [int(it["amount"]) // 10**6 for it in http(history)[1].get("entries", [])]


assert net.reach(70)
early = net.json("transfer", someone("ann"), 5)["height"]
assert net.reach(early + 300) and amounts() == [5]
net.stop()
for i in range(net.count):
    net.files(i, "whole-*")[(early - 1) // 64].unlink()
net.up()
net.forget_missing(*range(net.count))
for file in [] if CONTROL else net.files(0, "from-*"):
    if (at := file.read_bytes().find(decode(someone("ann")))) >= 0:
        with open(file, "r+b") as opened:
            opened.seek(at)
            opened.write(bytes(32))
if net.run("backup", "--home", net.home(0), WORK / "backup").returncode:
    verdict(False, "", "the backup fails")
if net.run("backup", "verify", WORK / "backup").returncode:
    verdict(False, "", "verifying it fails")
net.stop()
shutil.rmtree(net.home(0) / "data")
net.restore(0, WORK / "backup")
net.start(0, trust_disk=True)
assert net.ready(0, 60) == "ready"
is_whole = until(lambda: amounts() == [5], 15)
say(http(history))
verdict(not is_whole, "a verified backup has lost a history", "the history is restored")
