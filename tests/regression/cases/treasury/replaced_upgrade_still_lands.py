"""An upgrade lands although its sender has since approved another in its place.

Bob approves version 2 of the fund. Ann's approval is the last, so her command sends the upgrade itself,
through a follower that goes down before it passes that on. She thinks again, and approves version 3 at
another node. The follower returns, and version 2 lands. With --undone she is the only officer: she runs the
command again, and then puts the first code back. With --control she also runs `--withdraw`.
"""

import sys

from harness.case import CONTROL, ROOT, WORK, say, until, verdict
from harness.coop import Coop
from harness.laggard import Laggard
from harness.modules import section

link, is_undone = Laggard(), "--undone" in sys.argv
net, coop = link.net, Coop(net=link.net)
path, fund = f"/v1/contracts/{coop.at}", (ROOT / "crates/treasury/wasm/fund.wasm").read_bytes()


def upgrading(version: int) -> tuple[object, ...]:
    (WORK / f"{version}.wasm").write_bytes(fund + section("version", b"%d" % version))
    return "contract", "upgrade", coop.at, WORK / f"{version}.wasm"


ann, bob = [net.key] * 2 if is_undone else [key for key, _ in net.board(coop.at, 2, 2)]
net.json(*upgrading(1 if is_undone else 2), key=bob)
before = net.get(path)["code_hash"]
assert net.reach(net.height(), 1)
held = net.run(*upgrading(2), "--timeout", "6s", key=ann, api=link.api_that_cuts())
assert "is unknown" in held.stderr, "the follower must hold the upgrade"
net.kill(1)
link.cut = False
if CONTROL:
    net.json("contract", "upgrade", coop.at, "--withdraw", key=ann)
for version in (2, 1) if is_undone else (3,):
    assert net.run(*upgrading(version), key=ann).returncode == 0
assert net.get(path)["code_hash"] == before
net.start(1)
say("Ann has chosen other code, and the follower is", net.ready(1))
has_landed = until(lambda: net.get(path)["code_hash"] != before, 8)
verdict(has_landed, "the upgrade that Ann had replaced has landed", "it stays replaced")
