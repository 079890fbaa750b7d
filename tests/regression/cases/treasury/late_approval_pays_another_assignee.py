"""An approval of a return that was assigned to Ada still counts after it is assigned to Ben.

Ada's returned payment is in doubt, since her old key has stood in Ben's row. Ann assigns it to Ada and
proposes it. Bob reads "for ada" and approves, through a follower that goes down before it passes that on.
Ann assigns it to Ben and proposes it again, which gives the same proposal id on the same basis. The follower
returns, and Bob's approval pays Ben. With --control Ann proposes it again under another id.
"""

from harness.addresses import sheet
from harness.case import CONTROL, WORK, capture, say, verdict, wait_for
from harness.coop import COIN, file
from harness.laggard import Laggard
from harness.refunds import correct
from harness.statements import confirmed

link = Laggard()
net = link.net
(key, old), (_, new), (_, bens) = net.user(), net.user(), net.user()
treasury = net.treasury(sheet([("ada", old, 10), ("ben", bens, 10)]))["treasury"]
net.json("treasury", "bank", "offer", treasury, "--currency", "EUR")
net.json("treasury", "cash-out", treasury, 300, key=key)
details = file("details.csv", "member,name,iban\nada,Ada,NL91ABNA0417164300\n")
terms = ("--id", "may", "--out", WORK / "may.xml", "--payer", "Co-op", "--iban", "DE89370400440532013000")
net.json(*confirmed(net, "treasury", "bank", "export", treasury, details, *terms))
net.json("treasury", "rekey", treasury, "ada", new)
for ben in old, bens:
    correct(net, treasury, {"ben": ben})
ann, bob = (it[0] for it in net.board(treasury, 2, 2))
reference = capture("<EndToEndId>(.*?)<", (WORK / "may.xml").read_text())
credit, lost = ("treasury", "bank", "return", treasury, reference), ("treasury", "rekey", treasury, "--lost")
for officer in ann, bob:
    net.json(*lost, "ada", old, key=officer)
proposal = net.json(*credit, "--id", "returns", key=ann)["proposal"]
assert net.reach(net.height(), 1)
assert 'for "ada"' in net.run("treasury", "proposals", treasury, key=bob).stdout
approve = ("treasury", "approve", treasury, proposal, "--timeout", "4s")
held = net.run(*approve, key=bob, api=link.api_that_cuts())
assert "is unknown" in held.stderr, "the follower must hold the approval"
late = capture(r"\b([0-9a-f]{64})\b", held.stderr)
net.kill(1)
link.cut = False
assert net.json(*lost, "ben", old, key=ann)["decision"] == "pending"
net.run(*credit, "--id", "other" if CONTROL else "returns", key=ann)
net.start(1)
wait_for(lambda: net.status(late) not in (None, "pending"))
say("the late approval has", net.ended(late)["status"])
to_ben = net.balance(bens) // COIN - 1000
verdict(to_ben > 0, "an approval of Ada's return has paid Ben", "it paid nobody")
