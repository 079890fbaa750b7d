"""Undoing an import that has stopped half way, with --restore, leaves members at the mistaken addresses.

The cooperative's sheet has only ids and shares. Ann imports another file by mistake, which moves the members,
and it stops when her coins for fees run out. She then imports the right sheet with --restore. By the manual
it must state the address of each member whom an import has moved, but that check is left out while any import
is unfinished. It succeeds, and the next dividend goes to the mistaken addresses. With --control the mistaken
import runs to its end, and the same sheet is refused.
"""

from harness.addresses import someone
from harness.case import CONTROL, verdict
from harness.coop import Coop, file

COUNT = 600
coop, ids = Coop(COUNT), range(1001, 1001 + COUNT)
net, totals = coop.net, ("--members", COUNT, "--total-shares", 10 * COUNT, "--yes")
ann, anns = net.officer(1)
coop.do("officers", anns, "--threshold", 1)
if not CONTROL:
    net.json("transfer", net.address(), "0.83", key=ann)
wrong = file("wrong.csv", "member,shares,address\n" + "".join(f"{i},10,{someone(str(i))}\n" for i in ids))
net.attempt(*coop.words("import", wrong, "--same-people", *totals), key=ann)
net.json("transfer", anns, 100)
assert coop.do("show")["half_loaded"] != CONTROL

right = file("all.csv", "member,shares\n" + "".join(f"{i},10\n" for i in ids))
if coop.run("import", right, "--restore", *totals, key=ann).returncode:
    verdict(False, "the command asks for their addresses")
coop.do("dividend", COUNT, "--id", "dividend-2027", key=ann)
astray = sum(coop.coins(someone(str(i))) > 0 for i in ids)
verdict(astray, f"after the undoing, {astray} dividends went to mistaken addresses", "all were paid")
