"""On rules 5 an upgrade lands under another board than the one that approved it, if it began under rules 4.

Ann and Bob upgrade the fund, with a long migration. The chain moves to rules 5, and Ann is then voted off
the board. That must undo the upgrade, but the ledger asks only whether its sender is still an officer. With
--control the upgrade begins after the move.
"""

from harness.case import CONTROL, WORK, fourth_release, say, verdict, wait_for
from harness.coop import Coop
from harness.modules import module, section
from harness.signing import sized

coop = Coop(binary=fourth_release())
net, new = coop.net, WORK / "new.wasm"
(ann, _), (bob, bob_at), (cat, cat_at) = net.board(coop.at, 3, 2)
code = module("""(func (export "migrate") (local $n i32)
  (loop (br_if 0 (i32.lt_u (local.tee $n (i32.add (local.get $n) (i32.const 1))) (i32.const 30000000)))))""")
new.write_bytes(code + section("marrowgate.board", b"\1\4\0\0" + sized(b"o")))
net.upgrade()


def move() -> None:
    net.json("chain", "propose", "--rules", 5, key=net.home(0) / "key.json")
    wait_for(lambda: net.get("/v1/chain").get("rules") == 5)
    assert net.reach(net.height() + 2)


if CONTROL:
    move()
net.json("contract", "upgrade", coop.at, new, key=ann)
id = net.begin("running", "contract", "upgrade", coop.at, new, key=bob)
if not CONTROL:
    move()
for officer in bob, cat:
    coop.do("officers", bob_at, cat_at, "--threshold", 2, key=officer)
assert net.status(id) == "running"
ended = net.ended(id)
say("the upgrade:", ended["status"], ended.get("failure"))
verdict(ended["status"] == "succeeded", "the old board's upgrade landed in the next term", "it was undone")
