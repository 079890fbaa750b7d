"""`restore` prefers an index by account that stopped at a gap to one that lists everything since.

A chain has lost a segment, and an archive that joined later waits with its index at that gap. Its operator
stops it, gives the blocks up and makes the full backup that the manual asks for. The index then goes on, and
lists Ann's payment. A later backup holds that. `restore` of both backups takes the first one's index, even
into the sound home, since it counts only the gap as unlisted there. Nothing from the gap until the restore is
listed any more. With --control the first backup is made once the index has gone on.
"""

import shutil

from harness.addresses import someone
from harness.case import CONTROL, WORK, say, until, verdict, wait_for
from harness.loopback import http
from harness.net import Net

net = Net(block_time="20ms", settings=["chain.archive=true", "chain.keep_blocks=16"])
assert net.reach(1300)  # An index that is catching up is saved every 1,024 blocks.
net.stop()
net.files(0, "whole-*")[16].unlink()
net.up()
net.forget_missing(0)
archive = net.join(net.port + 1, "chain.archive=true", "process.threads=2")
history = f"{net.api(archive)}/v1/accounts/{someone('ann')}/history"


def listed() -> list[int]:
    entries = http(f"{history}?before=now")[1].get("entries", [])
    return [int(it["amount"]) // 10**6 for it in entries]


assert net.ready(archive, 60) == "ready" and net.reach(net.height() + 200, archive)
wait_for(lambda: net.metrics(archive).get("lacking_segments") == 1)
say(http(history))
net.stop(archive)
net.run("history", "forget", "--home", net.home(archive), "--from", 1025, "--to", 1088)
if CONTROL:
    net.start(archive)
    wait_for(lambda: http(history)[0] == 200)
assert net.run("backup", "--home", net.home(archive), WORK / "first").returncode == 0
if not CONTROL:
    net.start(archive)
wait_for(lambda: http(history)[0] == 200)
paid = net.json("transfer", someone("ann"), 5)["height"]
assert net.reach(paid + 300, archive) and listed() == [5]
net.json("backup", "--home", net.home(archive), WORK / "later")

lost = []
for home in ("its own home", "an empty home"):
    net.stop(archive)
    if home == "an empty home":
        shutil.rmtree(net.home(archive) / "data")
    net.restore(archive, WORK / "first", WORK / "later")
    net.start(archive)
    assert net.ready(archive, 60) == "ready"
    if not until(lambda: listed() == [5], 15):
        lost.append(home)
    say(http(f"{history}?before=now"), net.log(archive, 3))
verdict(lost, f"the restore has ended Ann's history in {' and '.join(lost)}", "her payment is still listed")
