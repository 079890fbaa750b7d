"""A member's returned cash-out goes to another member, if a sheet's slip has been loaded twice.

Ada hands in 300 coins, and gets a new key. The sheet that should say so gives her old address to Ben. The
treasurer undoes it with the last sheet and `--restore`, loads the faulty one again by accident, and then
the right one. The bank returns Ada's payment, and `bank return` gives it to Ben, as if the address had come
back to him. He never had it before her request. With --control the slip is loaded once.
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
last, faulty, right = (old, bens), (new, old), (new, bens)
for ada, ben in [faulty, last, right] if CONTROL else [faulty, last, faulty, right]:
    correct(net, treasury, {"ada": ada, "ben": ben})
reference = capture("<EndToEndId>(.*?)<", (WORK / "may.xml").read_text())
refund(net, treasury, reference, is_exported=True, lost=("ada", old))
to_ada, to_ben = (net.balance(it) // COIN - 1000 for it in (new, bens))
say("Ada got", to_ada, "coins back, and Ben", to_ben)
assert to_ben > 0 or to_ada == 300
verdict(to_ben > 0, "Ada's returned cash-out was credited to Ben", "it was credited to Ada")
