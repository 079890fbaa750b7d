"""`create` and `import` give a member another treasury's register or ballots, and dividends are then paid
there.

`move`, `withdraw` and `transfer` refuse these addresses. `import` only knows its own treasury's, and `create`
none. Only the other treasury's officers can get the money out. A likely way there: a co-operative that is a
member of a federation gives the wrong one of the three addresses that `treasury show` prints. --control gives
the other treasury's own address, which can spend what it gets.
"""

import json

from harness.addresses import sheet, someone
from harness.case import CONTROL, say, verdict
from harness.net import Net

net = Net()
other = net.treasury(sheet([("z", someone("z"), 1)]))
first, second = (other["treasury"], someone("c")) if CONTROL else (other["register"], other["ballots"])
rows = [("a", someone("a"), 10), ("b", first, 10)]
created = net.attempt("--json", "treasury", "create", sheet(rows))
say("create: exit", created.returncode)
if created.returncode:
    rows, created = rows[:1], net.attempt("--json", "treasury", "create", sheet(rows[:1]))
treasury = json.loads(created.stdout)["treasury"]
net.run("treasury", "import", treasury, sheet([*rows, ("c", second, 10)]))
net.json("transfer", treasury, 30)
net.json("treasury", "dividend", treasury, 30, "--id", "q1")
stranded = int(net.json("treasury", "show", other["treasury"]).get("stranded", 0))
verdict(
    stranded > 0,
    f"the commands paid {stranded / 1e6} coins to another treasury's register and ballots",
    "nothing was stranded",
)
