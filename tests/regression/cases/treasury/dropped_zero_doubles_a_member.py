"""`import --changes` takes `1.1` for another member than `1.10`.

A housing cooperative's ids are a house and a flat, such as 1.10. A spreadsheet reads those as numbers, and
saves that one as 1.1. The row then admits a second member, and the first keeps her old shares. With --control
the spreadsheet's change is 1.10 to 01.10, which is refused.
"""

from harness.case import CONTROL, verdict
from harness.coop import file
from harness.net import Net

net = Net()
members = file("members.csv", "member,shares\n1.09,10\n1.10,10\n1.11,10\n")
treasury = net.json("treasury", "create", members, "--members", 3, "--total-shares", 30)["treasury"]
id = "01.10" if CONTROL else "1.1"
net.run(
    "treasury",
    "import",
    treasury,
    file("day.csv", f"member,shares\n1.09,11\n{id},12\n"),
    "--changes",
    "--yes",
)
verdict(net.json("treasury", "show", treasury)["members"] > 3, "a member was admitted twice", "it is refused")
