"""Undoing a mistaken removal gives a member another account, if her row still says `new`.

Zoe joined by a row with `new`, which stays in the cooperative's sheet, since later imports let her keep her
account. She claims it. A sheet that is cut short then removes her, and the treasurer at once imports the
very sheet from before, with --restore and its totals. Those with empty cells come back, but Zoe becomes a
new member at an unclaimed account, with no question. Her next dividend goes there, and her key has no vote.
With --control her cell has been emptied.
"""

from harness.case import CONTROL, verdict
from harness.coop import Coop, file

coop = Coop()


def load(rows: list[str], *more: str) -> int:
    sheet = file("all.csv", "member,shares,address\n" + "\n".join(rows))
    return int(
        coop.run("import", sheet, "--members", len(rows), "--total-shares", 10 * len(rows), *more).returncode
    )


rows = ["1001,10,", "1002,10,", "1003,10,", "1004,10,new"]
assert not load(rows)
_, zoes = coop.join(1004)
assert not load(rows) and coop.account(1004) == zoes
assert not load(rows[:2])
if load([*rows[:3], "1004,10,"] if CONTROL else rows, "--undo", str(coop.do("show")["revision"])):
    verdict(False, "the command asks who is meant")
coop.do("dividend", 400, "--id", "dividend-2027")
verdict(
    not coop.coins(zoes), "after the undoing, a member's dividend went to another account", "Zoe was paid"
)
