"""`bank return` says that the treasury is short, although the run's coins are set aside for just that.

The treasury has 1,000 coins of its own, and 500 that are set aside for a bank run. While a dividend shares
out the 1,000, the bank returns the payment of 500. The command holds it against the free money alone, and
sends nothing. With --control the dividend has ended.
"""

from harness.addresses import crowd, sheet
from harness.case import CONTROL, WORK, capture, verdict
from harness.coop import file
from harness.net import Net
from harness.statements import confirmed

net = Net(sets=["block_units=250", "max_live=10"])
key, ada = net.user()
treasury = net.treasury(sheet([("ada", ada, 10), *crowd(1000)]))["treasury"]
net.json("treasury", "bank", "offer", treasury, "--currency", "EUR")
net.json("treasury", "cash-out", treasury, 500, key=key)
details = file("details.csv", "member,name,iban\nada,Ada,NL91ABNA0417164300\n")
terms = ("--id", "may", "--out", WORK / "may.xml", "--payer", "Co-op", "--iban", "DE89370400440532013000")
net.json(*confirmed(net, "treasury", "bank", "export", treasury, details, *terms))
reference = capture("<EndToEndId>(.*?)<", (WORK / "may.xml").read_text())
(ann, _), (bob, _) = net.board(treasury, 2, 2)
credit = net.json("treasury", "bank", "return", treasury, reference, "--id", "returns", key=ann)["proposal"]
dividend = net.json("treasury", "dividend", treasury, 1000, "--id", "q1", key=ann)["proposal"]
payout = net.begin("running", "treasury", "approve", treasury, dividend, key=bob)
if CONTROL:
    net.ended(payout)
net.run("treasury", "proposals", treasury)
done = net.run("treasury", "approve", treasury, credit, key=bob)
verdict(done.returncode, "a return whose coins are set aside was refused", "it was credited")
