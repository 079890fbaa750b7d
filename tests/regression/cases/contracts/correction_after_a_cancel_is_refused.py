"""An owner cancels a waiting upgrade and at once sends the right one, which is refused as overtaken.

The cancel is dated by the block that holds it, and the correction by the last confirmed block. So a
correction that is signed after the cancel, but before that is confirmed, counts as older. With --control she
waits for the cancel.
"""

from harness.case import CONTROL, WORK, say, verdict
from harness.modules import SPIN, module
from harness.net import Net

net = Net(block_time="2s")
first, mistake, correction = (WORK / f"{it}.wasm" for it in range(3))
for pages, file in enumerate((first, mistake, correction)):
    file.write_bytes(module(f"(memory {pages + 1}) {SPIN}"))
contract = net.json("contract", "deploy", first, "--upgradable")["contract"]
lock = net.begin("running", "contract", "call", contract, "main", "--input", "", "--max-units", 10**9)
wrong = net.begin("waiting", "contract", "upgrade", contract, mistake)
assert net.reach(net.height() + 1)
assert net.run("cancel", wrong, *([] if CONTROL else ["--wait", "none"])).returncode == 0
right = net.json("contract", "upgrade", contract, correction, "--wait", "none")["id"]
assert net.reach(net.height() + 2)
net.json("cancel", lock)
ended = net.ended(right)
say("the correction has", ended["status"], ended["failure"] or "")
verdict(ended["status"] != "succeeded", "an upgrade that was sent after the cancel is refused", "it lands")
