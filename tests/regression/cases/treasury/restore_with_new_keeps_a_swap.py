"""Undoing an import with --restore leaves two members in each other's accounts, if their rows say `new`.

Ada and Ben joined with `new`, which the cooperative's sheet still has, as it may. A day's changes swap their
addresses, and remove Cy. The treasurer imports the right sheet with --restore. By the manual it must state
the address of each member whom an import has moved. But `new` keeps the present account just as an empty
cell does, and is not checked. So Ben's dividend goes to Ada. With --control the two cells are empty.
"""

from harness.case import CONTROL, verdict
from harness.coop import Coop, file

coop, head = Coop(1), "member,shares,address\n"
coop.do("import", file("joins.csv", head + "1002,10,new\n1003,80,new\n"), "--changes", "--yes")
adas, bens = coop.account(1002), coop.account(1003)
mistake = file("today.csv", head + f"1002,,{bens}\n1003,,{adas}\n1001,remove,\n")
assert "a sheet changes none" in coop.run("import", mistake, "--changes", "--yes").stderr
cell = "" if CONTROL else "new"
right = file("all.csv", head + f"1001,10,\n1002,10,{cell}\n1003,80,{cell}\n")
coop.do("import", right, "--members", 3, "--total-shares", 100)
coop.do("dividend", 1000, "--id", "dividend-2027")
verdict(coop.coins(adas) == 800, "after the undoing, Ben's dividend went to Ada", "each was paid their own")
