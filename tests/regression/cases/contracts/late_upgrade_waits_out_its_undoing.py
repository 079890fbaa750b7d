"""A late copy of an upgrade lands after it was undone, and its migration runs twice, if it waits in line.

The owner sends version 2 through a follower that goes down before it passes that on. She runs the command
again at another node, and later puts version 1 back, with a long migration. The follower returns while that
runs, so the copy waits in line. Nothing then asks whether the code has gone and come back. With --control
the follower returns after the migration.
"""

from harness.case import CONTROL, WORK, capture, say, verdict, wait_for
from harness.laggard import Laggard
from harness.modules import module

link = Laggard()
net = link.net
COUNT = """(memory 1) (func (export "count")
  (drop (call $storage_get (i32.const 0) (i32.const 0) (i32.const 1) (i32.const 8) (i32.const 1)))
  (call $output (i32.const 8) (i32.const 1)))"""
(first := WORK / "1.wasm").write_bytes(
    module(f"""{COUNT} (func (export "back") (local $n i32) (loop
      (br_if 0 (i32.lt_u (local.tee $n (i32.add (local.get $n) (i32.const 1))) (i32.const 30000000)))))""")
)
(second := WORK / "2.wasm").write_bytes(
    module(f"""{COUNT} (func (export "migrate")
      (drop (call $storage_get (i32.const 0) (i32.const 0) (i32.const 1) (i32.const 8) (i32.const 1)))
      (i32.store8 (i32.const 8) (i32.add (i32.load8_u (i32.const 8)) (i32.const 1)))
      (call $storage_set (i32.const 0) (i32.const 1) (i32.const 8) (i32.const 1)))""")
)
contract = net.json("contract", "deploy", first, "--upgradable")["contract"]
upgrade, path = ("contract", "upgrade", contract), f"/v1/contracts/{contract}"
before = net.get(path)["code_hash"]
assert net.reach(net.height(), 1)
held = net.run(*upgrade, second, "--timeout", "6s", api=link.api_that_cuts())
assert "is unknown" in held.stderr, "the follower must hold the upgrade"
late = capture(r"\b([0-9a-f]{64})\b", held.stderr)
net.kill(1)
link.cut = False
net.json(*upgrade, second)
undoing = net.begin("running", *upgrade, first, "--migration", "back")
if CONTROL:
    net.ended(undoing)
net.start(1)
wait_for(lambda: net.status(late) not in (None, "pending"))
assert CONTROL or net.status(undoing) == "running", "the copy must come during the migration"
assert net.ended(undoing)["status"] == "succeeded"
ended = net.ended(late)
runs = int(net.json("contract", "view", contract, "count", "--input", "")["output"], 16)
say("the late copy has", ended["status"], ended["failure"] or "", f"and the migration ran {runs} times")
verdict(
    net.get(path)["code_hash"] != before, "the upgrade that was undone has landed again", "it stays undone"
)
