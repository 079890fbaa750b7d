"""May's run pays Ada and Ben, and a restore loses it. During a payout Ada cancels, which waits in line. The
clerk then puts the run back, which waits too. Her cancel runs first, but the command reports what it read
before: it lists her request as put back, and no lost request. She has the money and the coins, and nobody is
told. With --control her cancel ends before the clerk begins.
"""

from harness.case import CONTROL, WORK, say, verdict
from harness.coop import Coop, file
from harness.operating import lose_disks
from harness.operators import Operators

PAYER = ("--payer", "Valley Co-op", "--iban", "DE89370400440532013000")
ROWS = "member,name,iban\n1001,Ada,NL91ABNA0417164300\n1002,Ben,BE68539007547034\n"
net = Operators(1, block_time="500ms")
coop = Coop(members=20_000, net=net)
coop.do("bank offer", "--currency", "EUR")
(ada, adas), (ben, bens) = coop.join(1001), coop.join(1002)
details = file("details.csv", ROWS)
clerk, clerks = net.user()
coop.do("appoint", clerks, "--clerk")
for key, account in (ada, adas), (ben, bens):
    net.json("transfer", account, 601)
    coop.do("cash-out", 600, "--account", account, key=key)
net.json("backup", "--home", net.home(0), WORK / "nightly")
assert coop.export(details, "--id", "may", "--out", WORK / "may.xml", *PAYER).returncode == 0
lose_disks(net)
net.restore(0, WORK / "nightly")
net.start(0, trust_disk=True)
assert net.ready(0) == "ready"
coop.reconcile()

hers = coop.table("bank list")[0]["reference"]
net.begin("running", *coop.words("dividend", 900, "--id", "dividend-2026"))
cancel = net.begin("waiting", *coop.words("cash-out", "--cancel", hers, "--account", adas), key=ada)
if CONTROL:
    net.ended(cancel)
said = coop.run("bank export", details, "--id", "may", "--out", WORK / "again.xml", *PAYER, key=clerk)
assert said.returncode == 0
net.ended(cancel)
say("the bank paid Ada 600, and she holds", coop.coins(adas))
is_hidden = coop.coins(adas) > 600 and "lost request" not in said.stdout
verdict(is_hidden, "a paid and refunded request is reported as put back", "she is listed, or was paid once")
