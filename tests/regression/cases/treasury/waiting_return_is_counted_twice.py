"""The commands charge a waiting return to the treasury's free money, though its coins are set aside.

The treasury has 1,000 coins of its own, and 500 that are set aside for a bank run. While a dividend of 100
runs, the return of those 500 waits in line. A withdrawal of 800 is then refused, because only 400 would be
left. In truth 900 are. With --control the return is credited before the dividend.
"""

from harness.addresses import crowd, sheet, someone
from harness.case import CONTROL, WORK, capture, say, verdict
from harness.coop import file
from harness.net import Net
from harness.statements import confirmed

net = Net(sets=["block_units=250", "max_live=10"])
key, ada = net.user()
treasury = net.treasury(sheet([("ada", ada, 10), *crowd(1500)]))["treasury"]
net.json("treasury", "bank", "offer", treasury, "--currency", "EUR")
net.json("treasury", "cash-out", treasury, 500, key=key)
details = file("details.csv", "member,name,iban\nada,Ada,NL91ABNA0417164300\n")
terms = ("--id", "may", "--out", WORK / "may.xml", "--payer", "Co-op", "--iban", "DE89370400440532013000")
net.json(*confirmed(net, "treasury", "bank", "export", treasury, details, *terms))
reference = capture("<EndToEndId>(.*?)<", (WORK / "may.xml").read_text())
(ann, _), (bob, _) = net.board(treasury, 2, 2)
credit = net.json("treasury", "bank", "return", treasury, reference, "--id", "returns", key=ann)["proposal"]
rent = net.json("treasury", "withdraw", treasury, someone("shop"), 800, "--id", "rent", key=ann)["proposal"]
dividend = net.json("treasury", "dividend", treasury, 100, "--id", "q1", key=ann)["proposal"]
approve = ("treasury", "approve", treasury)
if CONTROL:
    net.json(*approve, credit, key=bob)
last = net.begin("running", *approve, dividend, key=bob)
if not CONTROL:
    last = net.begin("waiting", *approve, credit, key=bob)
done = net.run(*approve, rent, key=bob)
assert net.ended(last)["status"] == "succeeded"
say("the treasury holds", net.balance(treasury), "base units")
verdict(done.returncode, "a withdrawal that the treasury can pay was refused", "it was paid")
