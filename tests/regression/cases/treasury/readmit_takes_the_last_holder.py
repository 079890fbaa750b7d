"""`readmit` with an id that two leavers have had brings back the later one, and does not say so.

Ada leaves, Ben joins with her id, and he leaves too. Ada returns, and the treasurer readmits her by that id.
Her dividend goes to Ben. If the command refuses, he names her by address. With --control he does so at once.
"""

from harness.addresses import sheet, someone
from harness.case import CONTROL, verdict
from harness.net import Net

net, adas, bens, cat = Net(), someone("ada"), someone("ben"), ("2", someone("cat"), 10)
treasury = net.treasury(sheet([("1", adas, 10), cat]))["treasury"]
for rows in [cat], [("1", bens, 10), cat], [cat]:
    net.json("treasury", "import", treasury, sheet(rows), "--yes")
if CONTROL or net.run("treasury", "readmit", treasury, "1", "--shares", 10).returncode:
    net.json("treasury", "readmit", treasury, adas, "--shares", 10)
net.json("treasury", "dividend", treasury, 100, "--id", "year")
assert net.balance(adas) or net.balance(bens)
verdict(net.balance(bens), "the other leaver came back, and got Ada's dividend", "Ada was paid")
