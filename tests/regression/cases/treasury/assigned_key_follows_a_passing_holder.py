"""A cash-out that the office has assigned to the very key that asked is credited to another member.

Ada hands in 300 coins, and the bank returns the payment. Meanwhile a sheet has swapped her address and
Ben's, so the return is refused as in doubt. She still has her key, and the treasurer assigns the request to
it. He corrects the sheet, and credits the return. The fund has stored Ben's number, in whose row her key
stood, so the coins go to Ben's key. With --control he assigns nothing, and the corrected sheet alone ends
the doubt.
"""

from harness.addresses import sheet
from harness.case import CONTROL, WORK, capture, say, verdict
from harness.coop import COIN, file
from harness.net import Net
from harness.refunds import correct, refund
from harness.statements import confirmed

net = Net()
(key, adas), (_, bens) = net.user(), net.user()
right = sheet([("ada", adas, 10), ("ben", bens, 10)])
treasury = net.treasury(right)["treasury"]
net.json("treasury", "bank", "offer", treasury, "--currency", "EUR")
net.json("treasury", "cash-out", treasury, 300, key=key)
details = file("details.csv", "member,name,iban\nada,Ada,NL91ABNA0417164300\n")
terms = ("--id", "may", "--out", WORK / "may.xml", "--payer", "Co-op", "--iban", "DE89370400440532013000")
net.json(*confirmed(net, "treasury", "bank", "export", treasury, details, *terms))
reference = capture("<EndToEndId>(.*?)<", (WORK / "may.xml").read_text())
if not CONTROL:
    correct(net, treasury, {"ada": bens, "ben": adas})
correct(net, treasury, {"ada": adas, "ben": bens})
before = [net.balance(it) for it in (adas, bens)]
refund(net, treasury, reference, is_exported=True)
to_ada, to_ben = ((net.balance(it) - old) // COIN for it, old in zip((adas, bens), before, strict=True))
say("Ada got", to_ada, "coins back, and Ben", to_ben)
assert to_ben > 0 or to_ada == 300
verdict(to_ben > 0, "a return that was assigned to Ada's key was credited to Ben", "it was credited to Ada")
