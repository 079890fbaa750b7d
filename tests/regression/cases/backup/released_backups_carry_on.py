"""Release 0.4.0 makes a single and a continuous backup, across a change of price. Both must verify and
restore. The restored node must then carry the continuous one on, and clear the manifests that 0.4.0 left.
After that restart 0.4.0 must refuse it, and say why. With --control this release makes them all.
"""

from harness.addresses import someone
from harness.case import BINARY, CONTROL, WORK, fourth_release, until, verdict
from harness.operating import await_backup, change, lose_disks, name_place
from harness.operators import Operators

place, single, payee = WORK / "place", WORK / "single", someone("payee")
maker = BINARY if CONTROL else fourth_release()
net = Operators(1, block_time="100ms", binary=maker, start=False)


def pay() -> int:
    height = int(net.json("transfer", payee, 5)["height"])
    await_backup(net, 0, height)
    return height


def recover(backup: object, height: int, payments: int) -> None:
    lose_disks(net)
    assert net.json("backup", "verify", backup)["final_height"] >= height
    net.restore(0, backup)
    net.start(0, trust_disk=True)
    assert net.ready(0) == "ready" and net.balance(payee) == 5_000_000 * payments


name_place(net, 0, place, state_blocks=64)
net.up()
change(net, [0], "--set", "unit_price=2")
assert net.reach(150)
paid = pay()
net.json("backup", "--home", net.home(0), single)
lose_disks(net)
old = list((place / "manifests").iterdir())
net.binary = BINARY
assert net.json("backup", "verify", single)["final_height"] >= paid
assert net.json("restore", "--home", net.home(0), single)["final_height"] >= paid
recover(place, paid, 1)

is_cleared = until(lambda: not any(it.exists() for it in old if "#" not in it.name), 90)
paid = pay()
net.binary = maker
said = net.run("backup", "verify", place).stderr
assert CONTROL or "use the release that made it" in said
net.binary = BINARY
recover(place, paid, 2)
verdict(not is_cleared, "the earlier manifests are still there", "the backups restore, and go on growing")
