"""An order counts although its signer has cancelled it, because a block already holds an earlier copy.

An officer signs one approval twice. The first copy lands, and the second fails as overtaken. She cancels the
second, and is told that it cannot take effect. Her approval must not stand then. Next, she sends a mistaken
upgrade that waits, and corrects it by asking for the present code. With --control she does neither.
"""

from harness.addresses import decode
from harness.case import CONTROL, WORK, verdict, wait_for
from harness.contracts import deploy_all, upgrade
from harness.modules import SPIN, module
from harness.net import Net
from harness.signing import Account, Action

net = Net()
owner = Account(net)
FIRST, MISTAKE = (module(f"(memory {it}) {SPIN}") for it in (1, 2))
(contract,) = deploy_all(owner, [FIRST], upgradable=True)
path = f"/v1/contracts/{contract}"
before = net.get(path)["code_hash"]

approval: Action = (
    bytes([51]) + decode(contract) + b"\1" + bytes(32),
    {"type": "approve_upgrade", "contract": contract, "digest": "00" * 32},
)
copies = [owner.sign(approval) for _ in range(2)]
assert [net.ended(owner.post([it])[0])["status"] for it in copies] == ["succeeded", "failed"]
assert net.get(path)["upgraders"]["approvals"], "the first copy must count"
if not CONTROL:
    assert net.run("cancel", copies[1][0]).returncode == 0
    if net.get(path)["upgraders"]["approvals"]:
        verdict(True, "the approval that was cancelled still stands")

lock = net.begin("running", "contract", "call", contract, "main", "--input", "", "--max-units", 10**9)
if not CONTROL:
    (mistake,) = owner.send(upgrade(contract, FIRST, MISTAKE))
    wait_for(lambda: net.status(mistake) == "waiting")
(WORK / "first.wasm").write_bytes(FIRST)
assert net.json("contract", "upgrade", contract, WORK / "first.wasm")["upgraded"]
net.json("cancel", lock)
assert net.reach(net.height() + 3)
verdict(net.get(path)["code_hash"] != before, "the corrected upgrade still stands", "neither counts")
