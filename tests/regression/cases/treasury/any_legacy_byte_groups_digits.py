"""In a CSV that Excel saved as Windows-1252, 1 to 100 with an en dash is loaded as 1,100 shares.

The fix for a no-break space takes any byte that is not UTF-8 for a separator of thousands. So a range of
share numbers with an en dash, or three certificates of 100, becomes one large number with no word. Release
96606b1 refuses both. --control saves the same sheet as UTF-8, which is refused.
"""

import json

from harness.addresses import someone
from harness.case import CONTROL, WORK, say, verdict
from harness.counts import totals
from harness.net import Net

# The totals are those of the misreading, so the cells themselves must be refused.
net, members = (
    Net(),
    {someone("a"): "1\N{EN DASH}100", someone("b"): "3\N{MULTIPLICATION SIGN}100", someone("c"): "600"},
)
text = "member,address,shares\n" + "".join(f"{i},{at},{it}\n" for i, (at, it) in enumerate(members.items()))
(file := WORK / "members.csv").write_text(text, "utf-8" if CONTROL else "cp1252")
done = net.attempt("--json", "treasury", "create", file, *totals(3, 4800))
if done.returncode == 0:
    treasury = json.loads(done.stdout)["treasury"]
    net.json("transfer", treasury, 100)
    net.json("treasury", "dividend", treasury, 100, "--id", "q1")
    say("100 coins for 100, 300 and 600 shares went as", [net.balance(it) / 1e6 for it in members])
verdict(done.returncode == 0, "cells that are no numbers were loaded and paid", "the sheet was refused")
