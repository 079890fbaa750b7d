"""After a restore, the cursors of a history and of events skip what is new, and hide what was undone.

The first pair of cursors is taken when only empty blocks have followed the backup, and must go on with
exactly what is new. The second has read a dividend that the restore undoes, and must be refused. So must one
without its block, as 0.4.0 gave them out. With --control the node only restarts.
"""

import shutil

from harness.case import CONTROL, WORK, verdict
from harness.loopback import http
from harness.members import cooperative
from harness.net import Net

net = Net()
treasury = cooperative(net)
LISTS = {"entries": f"/v1/accounts/{treasury}/history", "events": f"/v1/contracts/{treasury}/events"}


def dividend(name: str) -> None:
    net.json("treasury", "dividend", treasury, 10, "--id", name)


net.json("transfer", treasury, 100)
dividend("spring")
assert net.run("backup", "--home", net.home(0), WORK / "backup").returncode == 0
assert net.reach(net.height() + 60)
kept = {field: net.get(path) for field, path in LISTS.items()}
dividend("summer")
lost, reached = {field: net.get(path) for field, path in LISTS.items()}, net.height()
net.kill(0)
if not CONTROL:
    shutil.rmtree(net.home(0) / "data")
    net.restore(0, WORK / "backup")
net.start(0, trust_disk=not CONTROL)
assert net.ready(0, 60) == "ready", net.log(0, 5)
if "hold" in net.json("treasury", "show", treasury):
    net.json("treasury", "reconcile", treasury)
dividend("autumn")
wrong = set()
for height in (0, reached + 5):
    assert net.reach(height)
    for field, path in LISTS.items():
        new = net.get(path)[field][len(kept[field][field]) :]
        assert new
        if net.get(f"{path}?cursor={kept[field]['cursor']}").get(field) != new:
            wrong.add(f"a cursor skips new {field}")
        if http(f"{net.api(0)}{path}?cursor={lost[field]['cursor'].split('.')[0]}")[0] not in (400, 503):
            wrong.add(f"a cursor of {field} that names no block is believed")
        status = http(f"{net.api(0)}{path}?cursor={lost[field]['cursor']}")[0]
        if status not in ((200,) if CONTROL else (400,) if height else (400, 503)):
            wrong.add(f"the cursor after the summer's {field} gets {status}")
verdict(wrong, "; ".join(sorted(wrong)), "each cursor goes on with what is new, or is refused")
