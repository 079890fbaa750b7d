"""Two ditto marks side by side in one row shift its cells, and another number is loaded as the shares.

docs/reference/sheets.md says that ditto marks are refused. That holds only if the pair spans a line break. A
member who has the street and the town of the row above is written `2,ADDRESS,",",10,2028`, which reads as one
cell that holds a comma. The row is one cell narrower than the header and all others, and its year becomes its
shares. It is caught only if some other row has a plain number after its shares. --control spells both cells
out.
"""

import json

from harness.addresses import someone
from harness.case import CONTROL, WORK, say, verdict
from harness.counts import totals
from harness.net import Net

net = Net()
ann, bob, cat = map(someone, "abc")
same = "High St,Leeds" if CONTROL else '","'
(file := WORK / "members.csv").write_text(
    f"member,address,street,town,shares,term ends\n1,{ann},High St,Leeds,50,\n"
    f"2,{bob},{same},10,2028\n3,{cat},Mill Rd,York,40,\n"
)
done = net.attempt("--json", "treasury", "create", file, *totals(3, 100))
if done.returncode:
    say(done.stderr)
    verdict(False, "", "it was refused")
treasury = json.loads(done.stdout)["treasury"]
net.json("transfer", treasury, 100)
net.json("treasury", "dividend", treasury, 100, "--id", "q1")
paid = [net.balance(it) / 1e6 for it in (ann, bob, cat)]
say("100 coins for 50, 10 and 40 shares went as", paid)
verdict(paid != [50, 10, 40], "a row with two ditto marks was misread, and paid", "it was read right")
