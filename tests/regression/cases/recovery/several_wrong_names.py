"""A pledge with several wrong names leaves a bare majority no emergency restart that it may sign.

Three of seven producers are lost. One of the other four names those who stay after --without, and signs. It
may then sign no restart without any of the lost. With --control it names the right ones.
"""

from harness.case import CONTROL, WORK, verdict
from harness.operators import Operators

RIGHT, WRONG = ("node4", "node5", "node6"), ("node1", "node2", "node3")
net = Operators(7)
assert net.reach(5)
net.stop()


def signs(without: tuple[str, ...], name: str) -> bool:
    terms = ("--home", net.home(0), "--without", *without)
    if net.run("chain", "restart", "plan", *terms).returncode != 0:
        return False
    hash = net.json("chain", "restart", "plan", *terms)["hash"]
    return net.run("chain", "restart", "sign", *terms, "--hash", hash, "--out", WORK / name).returncode == 0


assert signs(RIGHT if CONTROL else WRONG, "first.pledge")
has_way_on = any(signs(RIGHT[:count], f"{count}.pledge") for count in (3, 2, 1))
verdict(not has_way_on, "the producer may sign no restart without the lost ones", "it signs the right one")
