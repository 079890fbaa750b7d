"""A returned cash-out goes to its member's lost key, although the mistake about that key is corrected.

Ada hands in 300 coins, and the bank's file is written. She loses her key. The sheet that gives her a new one
still has the old row, under the id "ada (old)". The treasurer deletes that row, and imports again. The bank
then returns the payment. cash-outs.md says that it goes to the address that the member has now, but it goes
to the lost key. With --control the first sheet is right.
"""

from harness.addresses import sheet
from harness.case import CONTROL, WORK, capture, say, verdict
from harness.coop import COIN, file
from harness.net import Net
from harness.refunds import refund
from harness.statements import confirmed

net = Net()
(key, old), (_, new), (_, bens) = net.user(), net.user(), net.user()
treasury = net.treasury(sheet([("ada", old, 10), ("ben", bens, 10)]))["treasury"]
net.json("treasury", "bank", "offer", treasury, "--currency", "EUR")
net.json("treasury", "cash-out", treasury, 300, key=key)
details = file("details.csv", "member,name,iban\nada,Ada,NL91ABNA0417164300\n")
terms = ("--id", "may", "--out", WORK / "may.xml", "--payer", "Co-op", "--iban", "DE89370400440532013000")
net.json(*confirmed(net, "treasury", "bank", "export", treasury, details, *terms))
rows = [("ada", new, 10), ("ben", bens, 10)]
slip = ("treasury", "import", treasury, sheet([*rows, ("ada (old)", old, 10)]), "--yes")
assert CONTROL or net.run(*slip).returncode
net.json("treasury", "rekey", treasury, "ada", new)
assert CONTROL or "was retired" in net.run(*slip).stderr
net.json("treasury", "import", treasury, sheet(rows))
reference = capture("<EndToEndId>(.*?)<", (WORK / "may.xml").read_text())
refund(net, treasury, reference, is_exported=True)
net.run("treasury", "statement", treasury, "ada")
say("her new key has", net.balance(new) // COIN, "and the lost one", net.balance(old) // COIN)
verdict(net.balance(new) < 1300 * COIN, "the return went to the lost key", "it went to her new key")
