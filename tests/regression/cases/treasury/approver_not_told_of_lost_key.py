"""`proposals` and `approve` show the return of a retired (lost) key as a plain move, and ask nothing.

The second officer's own `import` of the same sheet is refused with its line; `approve` plans with
Replaced::Restore (treasury/src/import.rs `proposed_import`), and prints `restored 1` only after it has sent
the last approval. The next dividend goes to the lost key. --control has the second officer run `import` with
the sheet.
"""

import re

from harness.addresses import sheet, someone
from harness.case import CONTROL, verdict
from harness.net import Net

net = Net()
rows = [(f"m{i}", someone(f"m{i}"), 10) for i in range(5)]
old = sheet(rows)
treasury = net.treasury(old)["treasury"]
net.json("treasury", "rekey", treasury, "m0", someone("new key"))
a, b = (key for key, _ in net.board(treasury, 3, 2)[:2])
proposal = net.json("treasury", "correct", treasury, "m0", someone("m0"), "--not-lost", key=a)["proposal"]
shown = net.run("treasury", "proposals", treasury).stdout
done = net.run(
    "treasury", *(["import", treasury, old] if CONTROL else ["approve", treasury, proposal]), key=b
)
warned = bool(re.search("retire|restor|BACK", shown + done.stderr))
back = net.json("treasury", "statement", treasury, "m0")["address"] == someone("m0")
verdict(
    back and not warned,
    "the retired key is back, and its approver was told nothing of that beforehand",
    "the approver was warned",
)
