"""A late approval counts after its upgrade was made and undone, so one officer of two upgrades alone.

Bob approves version 2 of the fund through a follower that goes down before it passes that on. He approves it
again at another node, and Ann's command upgrades. Both then put version 1 back. The follower returns, and
Bob's old approval is recorded, although he has since approved another upgrade. Ann alone brings version 2
back. With --control the follower never returns.
"""

from harness.case import CONTROL, ROOT, WORK, capture, say, verdict, wait_for
from harness.coop import Coop
from harness.laggard import Laggard
from harness.modules import section

link = Laggard()
net, coop = link.net, Coop(net=link.net)
path, fund = f"/v1/contracts/{coop.at}", (ROOT / "crates/treasury/wasm/fund.wasm").read_bytes()


def upgrading(version: int) -> tuple[object, ...]:
    (WORK / f"{version}.wasm").write_bytes(fund + section("version", b"%d" % version))
    return "contract", "upgrade", coop.at, WORK / f"{version}.wasm"


net.json(*upgrading(1))
before = net.get(path)["code_hash"]
(ann, _), (bob, _) = net.board(coop.at, 2, 2)
assert net.reach(net.height(), 1)
held = net.run(*upgrading(2), "--timeout", "6s", key=bob, api=link.api_that_cuts())
assert "is unknown" in held.stderr, "the follower must hold the approval"
late = capture(r"\b([0-9a-f]{64})\b", held.stderr)
net.kill(1)
link.cut = False
for version in 2, 1:
    assert [net.json(*upgrading(version), key=it)["upgraded"] for it in (bob, ann)] == [False, True]
assert net.get(path)["code_hash"] == before
if not CONTROL:
    net.start(1)
    wait_for(lambda: net.status(late))
    say("Bob's late approval has", net.ended(late)["status"])
net.run(*upgrading(2), key=ann)
verdict(net.get(path)["code_hash"] != before, "Ann alone has redone the upgrade", "it needs Bob again")
