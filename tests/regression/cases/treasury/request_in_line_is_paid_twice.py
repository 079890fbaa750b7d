"""The nightly backup is made during a payout, while Ada's cash-out waits in line. May's run then pays it.
After a restore the treasurer exports May again at once, as the manual says. The payout is running again, so
the request has no number yet: the command calls it lost, and renames the record to `.lost`. The payout ends,
the very same request gets its old number, and June's file pays it a second time.
With --control the treasurer waits for the payout to end.
"""

from harness.case import CONTROL, WORK, say, verdict
from harness.coop import Coop, file
from harness.operating import lose_disks
from harness.operators import Operators

PAYER = ("--payer", "Valley Co-op", "--iban", "DE89370400440532013000")
net = Operators(1, block_time="500ms")
coop = Coop(members=20_000, net=net)
coop.do("bank offer", "--currency", "EUR")
ada, adas = coop.join(1001)
details = file("details.csv", "member,name,iban\n1001,Ada,NL91ABNA0417164300\n")
net.json("transfer", adas, 600)
net.begin("running", *coop.words("dividend", 900, "--id", "dividend-2026"))
request = net.begin("waiting", *coop.words("cash-out", 600, "--account", adas), key=ada)
net.json("backup", "--home", net.home(0), WORK / "nightly")
assert net.status(request) == "waiting" and net.ended(request)["status"] == "succeeded"
assert coop.export(details, "--id", "may", "--out", WORK / "may.xml", *PAYER).returncode == 0
lose_disks(net)
net.restore(0, WORK / "nightly")
net.start(0, trust_disk=True)
assert net.ready(0) == "ready"
coop.reconcile()

if CONTROL:
    net.ended(request)
coop.export(details, "--id", "may", "--out", WORK / "again.xml", *PAYER)
assert net.ended(request)["status"] == "succeeded"
coop.export(details, "--id", "june", "--out", WORK / "june.xml", *PAYER)
paying = sorted(it.name for it in WORK.glob("*.xml") if ">600<" in it.read_text())
say("Ada gave 600 coins once, holds", coop.coins(adas), "and is paid 600 by", paying)
verdict("june.xml" in paying, "one request is in the files of two runs", "it is paid once")
