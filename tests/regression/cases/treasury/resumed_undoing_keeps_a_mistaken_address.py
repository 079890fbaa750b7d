"""Undoing an interrupted import with --restore finishes it instead, and keeps its mistaken address.

The cooperative's sheet has only ids and shares. This year's admits 3,000 members, but a faulty copy also has
a stranger's address in the first member's row. Ann's coins for fees run out while that loads. She notices
the mistake, and imports the right sheet with --restore. All that is left to load is the same in both, so the
command takes it for a resumption and skips the check for rows that would keep a mistaken address. The next
dividend goes to the stranger. With --control she first finishes the faulty import.
"""

from harness.addresses import someone
from harness.case import CONTROL, verdict
from harness.coop import Coop, file

COUNT = 3010
coop = Coop(10, block_time="100ms")
net = coop.net
ann, anns = net.officer(1)
coop.do("officers", anns, "--threshold", 1)
net.json("transfer", net.address(), "0.97", key=ann)

# Rows are added in the order of their addresses, and this one is among the lowest.
stranger = next(it for it in (someone(str(i)) for i in range(10**5)) if it.startswith("mg1qq"))
ids = range(1001, 1001 + COUNT)
cells = {id: "new" if id > 1010 else "" for id in ids}
terms = ("--yes", "--same-people", "--members", COUNT, "--total-shares", 10 * COUNT)
faulty, right = (
    file(name, "member,shares,address\n" + "".join(f"{id},10,{cell}\n" for id, cell in rows.items()))
    for name, rows in [("faulty.csv", cells | {1001: stranger}), ("right.csv", cells)]
)
while coop.do("statement", 1001).get("address") != stranger:
    net.json("transfer", anns, "0.03")
    net.attempt(*coop.words("import", faulty, *terms), key=ann)
net.json("transfer", anns, 100)
assert coop.do("show")["half_loaded"]
if CONTROL:
    coop.do("import", faulty, *terms, key=ann)

undone = coop.run("import", right, "--restore", *terms, key=ann)
if undone.returncode:
    assert "an import has moved" in undone.stderr
    verdict(False, "the command points out the mistaken address")
coop.do("dividend", COUNT, "--id", "dividend-2027", key=ann)
verdict(net.balance(stranger), "after the undoing, a dividend went to the mistaken address", "she was paid")
