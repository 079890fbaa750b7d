"""An upgrade that is cancelled before a block holds it lands all the same, as a late copy.

The owner sends version 2 through a follower that goes down before it passes that on. She runs the command
again at another node, thinks again, and cancels it within the slot. Then the follower returns. The manual
says that an upgrade fails on arrival if its sender has since cancelled one. With --control her second try
waits behind a long call when she cancels it.
"""

from harness.case import CONTROL, WORK, capture, say, verdict, wait_for
from harness.laggard import Laggard
from harness.modules import SPIN, module

link = Laggard(block_time="2s")
net = link.net
first, second = (WORK / f"{it}.wasm" for it in range(2))
for pages, file in enumerate((first, second)):
    file.write_bytes(module(f"(memory {pages + 1}) {SPIN}"))
contract = net.json("contract", "deploy", first, "--upgradable")["contract"]
upgrade, path = ("contract", "upgrade", contract, second), f"/v1/contracts/{contract}"
before = net.get(path)["code_hash"]
lock = net.begin("running", "contract", "call", contract, "main", "--input", "", "--max-units", 10**9)
assert net.reach(net.height() + 1, 1)
held = net.run(*upgrade, "--timeout", "6s", api=link.api_that_cuts())
assert "is unknown" in held.stderr, "the follower must hold the upgrade"
late = capture(r"\b([0-9a-f]{64})\b", held.stderr)
net.kill(1)
link.cut = False
assert net.reach(net.height() + 1)
again = net.begin("waiting" if CONTROL else "pending", *upgrade)
for id in (again, lock):
    assert net.run("cancel", id).returncode == 0
say("the second try has", net.ended(again, 0).get("failure"))
net.start(1)
wait_for(lambda: net.status(late) not in (None, "pending"))
ended = net.ended(late)
say("the late copy has", ended["status"], ended["failure"] or "")
verdict(
    net.get(path)["code_hash"] != before, "the upgrade that was cancelled has landed", "it stays cancelled"
)
