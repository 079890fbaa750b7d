"""A second restore overwrites the `aside-*` files of the first, which only an operator is meant to delete.

A lone producer loses its log and state, but not its old segments. The operator copies a backup into the data
folder and goes on with --trust-disk, so the later segments are set aside. When the same happens again, the
new chain's segments take those names, and the last copy of the first chain's final blocks is gone. With
--control the second start is an ordinary one.
"""

import hashlib
import shutil
import time

from harness.case import CONTROL, WORK, say, verdict
from harness.net import Net

net = Net(block_time="30ms")
chain = net.home(0) / "data/chain"
assert net.reach(1)
net.json("backup", "--home", net.home(0), WORK / "backup")


def aside() -> dict[str, str]:
    return {it.name: hashlib.sha256(it.read_bytes()).hexdigest() for it in chain.glob("aside-*")}


found = []
for restores in (True, not CONTROL):
    time.sleep(10)
    say("at block", net.height())
    net.kill(0)
    if restores:
        for it in chain.iterdir():
            if it.name.startswith(("blocks-", "index-", "state-", "checkpoints", "inbox-")):
                it.unlink()
        shutil.copytree(WORK / "backup", net.home(0) / "data", dirs_exist_ok=True)
    net.start(0, trust_disk=restores)
    say(net.ready(0), net.log(0, 6))
    found.append(aside())
    say(sorted(found[-1]))
assert found[0], "nothing was set aside"
gone = [name for name, content in found[0].items() if content not in found[1].values()]
verdict(
    gone,
    f"{len(gone)} of the {len(found[0])} files that were set aside have been overwritten",
    "it did not show",
)
