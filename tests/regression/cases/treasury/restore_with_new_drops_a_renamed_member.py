"""Undoing a mistaken change of an id with --restore takes the account from a member whose row says `new`.

Ada joined as 1003 with `new`, which the cooperative's sheet still has, as it may. A mistaken sheet has her
account under 1030. The treasurer imports the right sheet with --restore. Ada is removed, and a new member
1003 gets an unclaimed account and her dividends. With --control her cell is empty, and the command asks.
"""

from harness.case import CONTROL, verdict
from harness.coop import Coop, file

coop, head = Coop(2), "member,shares,address\n"
coop.do("import", file("joins.csv", head + "1003,80,new\n"), "--changes", "--yes")
_, adas = coop.join(1003)
others, totals = head + "1001,10,\n1002,10,\n", ("--members", 3, "--total-shares", 100)
assert (
    "`treasury rename`"
    in coop.run("import", file("wrong.csv", others + f"1030,80,{adas}\n"), *totals, "--yes").stderr
)
mistake = coop.do("rename", 1003, 1030)["revision"]

right = file("all.csv", others + f"1003,80,{'' if CONTROL else 'new'}\n")
if "is an earlier id" in coop.run("import", right, *totals, "--yes").stderr:
    assert coop.run("import", right, "--undo", mistake, *totals, "--yes").returncode
    coop.do("rename", 1030, 1003)
    coop.do("import", right, *totals)
coop.do("dividend", 1000, "--id", "dividend-2027")
verdict(
    coop.coins(adas) < 800, "after the undoing, Ada's dividend went to an unclaimed account", "Ada was paid"
)
