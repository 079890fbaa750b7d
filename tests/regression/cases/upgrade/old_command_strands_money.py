"""The commands of 0.1.0 give a member another treasury's register, and the contract accepts it.

With --control the present command is given the same sheet, and refuses it.
"""

from harness.addresses import sheet, someone
from harness.case import BINARY, CONTROL, first_release, verdict
from harness.moved import moved_net

net, rows = moved_net(), [("a", someone("a"), 10)]
treasury, other = net.treasury(sheet(rows))["treasury"], net.treasury(sheet(rows))
if not CONTROL:
    net.binary = first_release()
net.run("treasury", "import", treasury, sheet([*rows, ("b", other["register"], 10)]))
net.binary = BINARY
net.json("treasury", "dividend", treasury, 20, "--id", "q1")
verdict(net.balance(other["register"]), "a dividend was paid to another treasury's register", "it was not")
