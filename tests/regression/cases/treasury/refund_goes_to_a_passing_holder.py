"""A member's cash-out is refunded to another member, who had her address only by a mistaken import.

Ada hands in 300 coins from her own key, and the bank's file is written. She gets a new key, and the sheet
that should say so has a slip: Ben's row has her old address. The treasurer corrects Ben's row with
`--restore`. The bank then returns Ada's payment, and `bank return` gives her 300 coins to Ben, who never had
her key. Her statement calls them returned. With --control the first sheet is right.
"""

from harness.addresses import sheet
from harness.case import CONTROL, WORK, capture, say, verdict
from harness.coop import COIN, file
from harness.net import Net
from harness.refunds import correct, refund
from harness.statements import confirmed

net = Net()
(key, old), (_, new), (_, bens) = net.user(), net.user(), net.user()
treasury = net.treasury(sheet([("ada", old, 10), ("ben", bens, 10)]))["treasury"]
net.json("treasury", "bank", "offer", treasury, "--currency", "EUR")
net.json("treasury", "cash-out", treasury, 300, key=key)
details = file("details.csv", "member,name,iban\nada,Ada,NL91ABNA0417164300\n")
terms = ("--id", "may", "--out", WORK / "may.xml", "--payer", "Co-op", "--iban", "DE89370400440532013000")
net.json(*confirmed(net, "treasury", "bank", "export", treasury, details, *terms))


net.json("treasury", "rekey", treasury, "ada", new)
for address in [] if CONTROL else [old, bens]:
    correct(net, treasury, {"ben": address})
reference = capture("<EndToEndId>(.*?)<", (WORK / "may.xml").read_text())
refund(net, treasury, reference, is_exported=True, lost=None if CONTROL else ("ada", old))
net.run("treasury", "statement", treasury, "ada")
ada, ben = (net.balance(it) // COIN - 1000 for it in (new, bens))
say("Ada got", ada, "coins back, and Ben", ben)
assert ben > 0 or ada == 300
verdict(ben > 0, "Ada's returned cash-out was credited to Ben", "it was credited to Ada")
