"""A refusal of `rekey --lost` advises an id that is now another's, who then gets a leaver's refund.

Ada asks for a cash-out, loses her key, and gets a new one by `correct`. She leaves, and Ben joins with her
id. Her refund waits, so the treasurer states the loss, naming her by address. The command tells him to write
the id. With --control Ben gets another id.
"""

import re

from harness.addresses import sheet, someone
from harness.case import CONTROL, verdict
from harness.coop import COIN
from harness.net import Net

net, adas, bens, cat = Net(), someone("ada"), someone("ben"), ("2", someone("cat"), 10)
key, lost = net.user()
treasury = net.treasury(sheet([("1", lost, 10), cat]))["treasury"]
net.json("treasury", "bank", "offer", treasury, "--currency", "EUR")
net.json("treasury", "cash-out", treasury, 50, key=key)
reference = net.json("treasury", "statement", treasury, "1")["cash_outs"][0]["reference"]
net.json("treasury", "correct", treasury, "1", adas)
for rows in [cat], [("3" if CONTROL else "1", bens, 10), cat]:
    net.json("treasury", "import", treasury, sheet(rows), "--yes")
said = net.run("treasury", "rekey", treasury, "--lost", adas, lost).stderr
if advice := re.search(r'it may mean "(.*)", so write that', said):
    net.run("treasury", "rekey", treasury, "--lost", advice[1], lost)
elif "treasury readmit" in said:
    net.json("treasury", "readmit", treasury, adas, "--as", "ada", "--shares", 0)
    net.json("treasury", "rekey", treasury, "--lost", adas, lost)
net.run("treasury", "cash-out", treasury, "--cancel", reference)
bad = "Ben got Ada's refund" if net.balance(bens) else "Ada's refund cannot reach her"
verdict(net.balance(adas) != 50 * COIN, bad, "Ada got her refund")
