"""A sheet that the contract refuses midway leaves the register half loaded, with members missing.

The commands of 0.1.0 do not know that an id may not end in an invisible character. The import removes a
member and is then refused, and no dividend can be paid until another sheet is imported.
With --control the present command refuses the sheet before it sends anything.
"""

from harness.addresses import crowd, sheet, someone
from harness.case import BINARY, CONTROL, first_release, verdict
from harness.moved import moved_net

net, rows = moved_net(), crowd(20)
treasury = net.treasury(sheet(rows))["treasury"]
if not CONTROL:
    net.binary = first_release()
net.run(
    "treasury",
    "import",
    treasury,
    sheet([*rows[1:], ("newcomer\u00ad", someone("new"), 1)]),
    *["--yes"] * CONTROL,
)
net.binary = BINARY
done = net.run("treasury", "dividend", treasury, 100, "--id", "Q1")
verdict(
    "half loaded" in done.stderr,
    "the refused import left the register half loaded",
    "the register is as it was",
)
