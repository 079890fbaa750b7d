"""A request that a file of 0.4.0 has paid is paid again, with no question, if a restore has renumbered it.

During a payout Ada's and then Ben's requests wait in line, and the backup is made. Ada cancels her call, so
Ben's gets the number 1, and release 0.4.0 pays it in May. After a restore and an upgrade both calls run, and
Ben's is number 2. May's file is beside its record, as the manual says. June's export is not held up, asks
nothing, and pays Ben again. With --control Ada cancels nothing, and the export asks.
"""

from harness.case import CONTROL, WORK, fourth_release, say, verdict
from harness.coop import Coop, file
from harness.operating import lose_disks
from harness.operators import Operators

PAYER = ("--payer", "Valley Co-op", "--iban", "DE89370400440532013000")
ROWS = "member,name,iban\n1001,Ada,NL91ABNA0417164300\n1002,Ben,BE68539007547034\n"
net = Operators(1, block_time="500ms", binary=fourth_release())
coop = Coop(members=20_000, net=net)
coop.do("bank offer", "--currency", "EUR")
(ada, adas), (ben, bens) = coop.join(1001), coop.join(1002)
details = file("details.csv", ROWS)
for account in adas, bens:
    net.json("transfer", account, 601)
net.begin("running", *coop.words("dividend", 900, "--id", "dividend-2026"))
first = net.begin("waiting", *coop.words("cash-out", 50, "--account", adas), key=ada)
second = net.begin("waiting", *coop.words("cash-out", 600, "--account", bens), key=ben)
net.json("backup", "--home", net.home(0), WORK / "nightly")
if not CONTROL:
    net.json("cancel", first, "--account", adas, key=ada)
assert net.status(second) == "waiting" and net.ended(second)["status"] == "succeeded"
assert coop.export(details, "--id", "may", "--out", WORK / "may.xml", *PAYER).returncode == 0
lose_disks(net)
net.restore(0, WORK / "nightly")
net.start(0, trust_disk=True)
assert net.ready(0) == "ready" and net.ended(second)["status"] == "succeeded"
net.upgrade()

coop.export(details, "--id", "june", "--out", WORK / "june.xml", *PAYER)
paying = sorted(it.name for it in WORK.glob("*.xml") if ">600<" in it.read_text())
say("Ben gave 600 coins once, and is paid 600 by", paying)
verdict("june.xml" in paying, "one request is in the files of two runs", "it is paid once")
