"""Undoing an interrupted import with --restore leaves a member at the mistaken address.

The cooperative's sheet has only ids and shares. A faulty one changes everyone's shares, and has strangers'
addresses in 60 rows. Ann's coins for fees run out while it loads. She notices the mistake, and imports the
right sheet with --restore. The check for rows that would keep a mistaken address is skipped while any
import is unfinished, so that succeeds, and the next dividend goes to strangers. With --control she first
finishes the faulty import.
"""

from harness.addresses import someone
from harness.case import CONTROL, say, verdict
from harness.coop import Coop, file

COUNT = 3000
coop = Coop(COUNT)
net = coop.net
ann, anns = net.officer(1)
coop.do("officers", anns, "--threshold", 1)
net.json("transfer", net.address(), "0.95", key=ann)

ids = range(1001, 1001 + COUNT)
wrong = {id: someone(str(id)) for id in ids[::50]}
rows = "".join(f"{id},11,{wrong.get(id, '')}\n" for id in ids)
terms = ("--yes", "--same-people", "--members", COUNT, "--total-shares")
faulty = file("faulty.csv", "member,shares,address\n" + rows)
coop.run("import", faulty, *terms, 11 * COUNT, key=ann)
net.json("transfer", anns, 100)
assert coop.do("show")["half_loaded"]
if CONTROL:
    coop.do("import", faulty, *terms, 11 * COUNT, key=ann)

right = file("all.csv", "member,shares\n" + "".join(f"{id},10\n" for id in ids))
undone = coop.run("import", right, "--restore", *terms, 10 * COUNT, key=ann)
if undone.returncode:
    assert "an import has moved" in undone.stderr
    verdict(False, "the command points out the mistaken address")
coop.do("dividend", COUNT, "--id", "dividend-2027", key=ann)
paid = sum(net.balance(it) > 0 for it in wrong.values())
say(paid, "of the mistaken addresses were paid")
verdict(paid, "after the undoing, a dividend went to mistaken addresses", "the members were paid")
