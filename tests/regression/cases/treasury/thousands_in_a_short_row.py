"""An unquoted 1,200 in a row that leaves out its last cell loads as 1 share, if 200 fits the next column.

The same bytes are a sound sheet whose member has 1 share and locker 200. With --control the row has its last
cell, and the sheet is refused.
"""

import json

from harness.addresses import someone
from harness.case import CONTROL, WORK, verdict
from harness.counts import totals
from harness.net import Net

net, file = Net(), WORK / "members.csv"
rest = {"ann": "1,200," if CONTROL else "1,200", "bob": "40,7", "cat": "25,1450"}
file.write_text(
    "member,address,shares,locker\n" + "".join(f"{id},{someone(id)},{it}\n" for id, it in rest.items())
)
made = net.attempt("--json", "treasury", "create", file, *totals(3, 1265))
if made.returncode != 0:
    assert "1,200" in made.stderr, made.stderr
    verdict(False, "the sheet was refused")
treasury = json.loads(made.stdout)["treasury"]
net.json("transfer", treasury, 1265)
net.json("treasury", "dividend", treasury, 1265, "--id", "Q1")
paid = net.balance(someone("ann")) / 1e6
verdict(paid < 1200, f"1,200 was read as 1 share: Ann got {paid}", "Ann got her 1,200 coins")
