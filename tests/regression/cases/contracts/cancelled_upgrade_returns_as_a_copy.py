"""An upgrade that its owner has cancelled while it waited lands all the same, as a late copy.

The owner sends version 2 through a follower that goes down before it passes that on. She runs the command
again at another node, where it waits behind a long call. She thinks again, and cancels it. Then the follower
returns. With --control the upgrade has begun when she cancels it.
"""

from harness.case import CONTROL, WORK, capture, say, verdict, wait_for
from harness.laggard import Laggard
from harness.modules import SPIN, module

link = Laggard()
net = link.net
(first := WORK / "1.wasm").write_bytes(module(SPIN))
(second := WORK / "2.wasm").write_bytes(
    module("""(func (export "migrate") (local $n i32) (loop
      (br_if 0 (i32.lt_u (local.tee $n (i32.add (local.get $n) (i32.const 1))) (i32.const 30000000)))))""")
)
contract = net.json("contract", "deploy", first, "--upgradable")["contract"]
upgrade, path = ("contract", "upgrade", contract, second), f"/v1/contracts/{contract}"
before = net.get(path)["code_hash"]
assert net.reach(net.height(), 1)
held = net.run(*upgrade, "--timeout", "6s", api=link.api_that_cuts())
assert "is unknown" in held.stderr, "the follower must hold the upgrade"
late = capture(r"\b([0-9a-f]{64})\b", held.stderr)
net.kill(1)
link.cut = False
if CONTROL:
    calls = [net.begin("running", *upgrade)]
else:
    lock = net.begin("running", "contract", "call", contract, "main", "--input", "", "--max-units", 10**9)
    calls = [net.begin("waiting", *upgrade), lock]
for id in calls:
    assert net.run("cancel", id).returncode == 0
net.start(1)
wait_for(lambda: net.status(late) not in (None, "pending"))
ended = net.ended(late)
say("the late copy has", ended["status"], ended["failure"] or "")
verdict(
    net.get(path)["code_hash"] != before, "the upgrade that was cancelled has landed", "it stays cancelled"
)
