"""A restore loses May's run and Ada's request in it. The treasurer follows the manual. Ben's next request
gets the same reference, so two files have one end-to-end id. The bank then returns Ada's payment. Crediting
the reference on the bank's statement gives Ben, whom the bank has paid, his 250 coins back.
With --control the backup has Ada's request.
"""

from harness.case import CONTROL, WORK, capture, say, verdict
from harness.coop import Coop, file
from harness.operating import lose_disks
from harness.operators import Operators

PAYER = ("--payer", "Valley Co-op", "--iban", "DE89370400440532013000")
net = Operators(1)
coop = Coop(net=net)
coop.do("dividend", 900, "--id", "dividend-2026")
coop.do("bank offer", "--currency", "EUR")
(ada, adas), (ben, bens) = coop.join(1001), coop.join(1002)
details = file("details.csv", "member,name,iban\n1001,Ada,NL91ABNA0417164300\n1002,Ben,BE68539007547034\n")
net.json("backup", "--home", net.home(0), WORK / "before")
coop.do("cash-out", 5, "--account", adas, key=ada)
net.json("backup", "--home", net.home(0), WORK / "after")
assert coop.export(details, "--id", "may", "--out", WORK / "may.xml", *PAYER).returncode == 0
lose_disks(net)
net.restore(0, WORK / ("after" if CONTROL else "before"))
net.start(0, trust_disk=True)
assert net.ready(0) == "ready"
coop.reconcile()

said = coop.export(details, "--id", "may", "--out", WORK / "again.xml", *PAYER).stderr
if "move the record to another folder" in said:
    (WORK / "settled").mkdir()
    record = capture(r"(bank-run-\S+\.json)", said)
    (WORK / record).rename(WORK / "settled" / record)
coop.do("cash-out", 250, "--account", bens, key=ben)
assert coop.export(details, "--id", "june", "--out", WORK / "june.xml", *PAYER).returncode == 0
coop.run("bank return", capture("<EndToEndId>(.*?)<", (WORK / "may.xml").read_text()), "--id", "returns")
say("the bank paid Ben 250 of his 300, and he holds", coop.coins(bens))
is_misplaced = coop.coins(bens) > 50
# The reference in June's file must still credit him.
coop.run("bank return", capture("<EndToEndId>(.*?)<", (WORK / "june.xml").read_text()), "--id", "his")
assert coop.coins(bens) > 250
verdict(is_misplaced, "the return of Ada's payment was credited to Ben", "Ben got nothing more")
