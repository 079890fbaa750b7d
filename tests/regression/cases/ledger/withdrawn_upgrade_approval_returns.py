"""A withdrawn approval of a treasury's upgrade comes back, and one officer then replaces the fund's code.

Ann sends it through a follower, which goes down before it passes it on. She runs the command again at
another node, thinks again, and runs `--withdraw`. The follower returns with the first copy, which counts.
With --board she withdraws nothing, but the officers are changed before the copy arrives. With --control she
sends it once.
"""

import sys

from harness.case import CONTROL, ROOT, WORK, say, until, verdict
from harness.coop import Coop
from harness.laggard import Laggard
from harness.modules import section

link = Laggard()
net, coop = link.net, Coop(net=link.net)
(ann, ann_at), (bob, bob_at), (cat, _) = net.board(coop.at, 3, 2)
path, new = f"/v1/contracts/{coop.at}", WORK / "new.wasm"
new.write_bytes((ROOT / "crates/treasury/wasm/fund.wasm").read_bytes() + section("version", b"2"))
upgrading, before = ("contract", "upgrade", coop.at, new), net.get(path)["code_hash"]
assert net.reach(net.height(), 1)
if not CONTROL:
    held = net.run(*upgrading, "--timeout", "4s", key=ann, api=link.api_that_cuts())
    assert "is unknown" in held.stderr, "the follower must hold the approval"
net.kill(1)
link.cut = False
net.json(*upgrading, key=ann)
if "--board" in sys.argv:
    dan_at = net.officer()[1]
    for officer in bob, cat:
        coop.do("officers", ann_at, bob_at, dan_at, "--threshold", 2, key=officer)
else:
    net.json("contract", "upgrade", coop.at, "--withdraw", key=ann)
assert net.get(path)["upgraders"]["approvals"] == []
net.start(1)
say("nobody approves the upgrade, and the follower is", net.ready(1))
until(lambda: net.get(path)["upgraders"]["approvals"], 6)
net.run(*upgrading, key=bob)
verdict(
    net.get(path)["code_hash"] != before, "an approval that had ended replaced the code", "it stays ended"
)
