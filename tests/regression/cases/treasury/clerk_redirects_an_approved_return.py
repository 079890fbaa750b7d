"""A clerk alone changes who gets a return that the board is approving, and its proposal does not show it.

Ada hands in 300 coins and gets a new key. A slip, since undone, had her old one in the row of Ben, who is
the clerk. The bank returns her payment. An officer assigns it to Ada, and approves its return. Ben then
assigns it to himself. The proposal reads as before, with "for ada", and the first approval stands. The
second pays Ben. With --control he does nothing.
"""

from harness.addresses import sheet
from harness.case import CONTROL, WORK, capture, say, verdict
from harness.coop import COIN, file
from harness.net import Net
from harness.refunds import correct
from harness.statements import confirmed

net = Net()
(key, old), (_, new), (clerk, bens) = net.user(), net.user(), net.officer()
treasury = net.treasury(sheet([("ada", old, 10), ("ben", bens, 10)]))["treasury"]
net.json("treasury", "bank", "offer", treasury, "--currency", "EUR")
net.json("treasury", "appoint", treasury, bens, "--clerk")
net.json("treasury", "cash-out", treasury, 300, key=key)
details = file("details.csv", "member,name,iban\nada,Ada,NL91ABNA0417164300\n")
terms = ("--id", "may", "--out", WORK / "may.xml", "--payer", "Co-op", "--iban", "DE89370400440532013000")
net.json(*confirmed(net, "treasury", "bank", "export", treasury, details, *terms))
net.json("treasury", "rekey", treasury, "ada", new)
for ben in old, bens:
    correct(net, treasury, {"ben": ben})
ann, bob = (it[0] for it in net.board(treasury, 2, 2))
reference = capture("<EndToEndId>(.*?)<", (WORK / "may.xml").read_text())
for officer in ann, bob:
    net.json("treasury", "rekey", treasury, "--lost", "ada", old, key=officer)
proposal = net.json("treasury", "bank", "return", treasury, reference, "--id", "returns", key=ann)["proposal"]
if not CONTROL:
    net.json("treasury", "rekey", treasury, "--lost", "ben", old, key=clerk)
shown = net.run("treasury", "proposals", treasury, key=bob).stdout
before = [net.balance(it) for it in (new, bens)]
net.run("treasury", "approve", treasury, proposal, key=bob)
to_ada, to_ben = ((net.balance(it) - was) // COIN for it, was in zip((new, bens), before, strict=True))
say("Ada got", to_ada, "coins back, and Ben", to_ben, "; the proposal names him:", bens in shown)
net.run("treasury", "statement", treasury, "ada")
assert to_ben > 0 or to_ada == 300
verdict(to_ben > 0, "the board approved Ada's return, and the clerk got it", "the clerk did not get it")
