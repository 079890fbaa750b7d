"""An unquoted 1,200 still loads as 1 share, in a row that was added by hand without its last cell.

The header ends in `shares,joined`. The new member's row ends in `1,200`, so it is as wide as the others, and
their years count as proof that the next column is one of its own. Nothing holds it against the row that its
"year" is the only one of three digits. --control ends the row with a comma for the blank cell, which is
refused.
"""

import json

from harness.addresses import someone
from harness.case import CONTROL, WORK, say, verdict
from harness.counts import totals
from harness.net import Net

net = Net()
ann, bob, cat = map(someone, "abc")
(file := WORK / "members.csv").write_text(
    f"member,address,shares,joined\n1,{ann},500,2019\n2,{bob},300,2021\n3,{cat},1,200{',' * CONTROL}\n"
)
done = net.attempt("--json", "treasury", "create", file, *totals(3, 2000))
total = json.loads(done.stdout or "{}").get("total_shares")
say("the sheet has 2000 shares, and the register", total)
verdict(total not in (None, "2000"), "1,200 was loaded as 1", "it was not misread")
