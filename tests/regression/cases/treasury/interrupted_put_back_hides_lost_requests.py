"""May's file pays Ada and Ben, and the restored backup has only Ada's request. The command that puts the run
back is interrupted while it waits for its block. Run again, it only says that the file cannot be written.
Nothing ever names Ben, who has both the money and the coins. With --control it is not interrupted.
"""

import signal
import time
from subprocess import PIPE, STDOUT

from harness.case import CONTROL, WORK, say, spawn, verdict, wait_for
from harness.coop import Coop, file
from harness.operating import lose_disks
from harness.operators import Operators

PAYER = ("--payer", "Valley Co-op", "--iban", "DE89370400440532013000")
net = Operators(1, block_time="500ms")
coop = Coop(net=net)
coop.do("dividend", 1800, "--id", "dividend-2026")
coop.do("bank offer", "--currency", "EUR")
(ada, adas), (ben, bens) = coop.join(1001), coop.join(1002)
details = file("details.csv", "member,name,iban\n1001,Ada,NL91ABNA0417164300\n1002,Ben,BE68539007547034\n")
coop.do("cash-out", 50, "--account", adas, key=ada)
net.json("backup", "--home", net.home(0), WORK / "nightly")
coop.do("cash-out", 600, "--account", bens, key=ben)
assert coop.export(details, "--id", "may", "--out", WORK / "may.xml", *PAYER).returncode == 0
reference = coop.table("bank list")[1]["reference"]
lose_disks(net)
net.restore(0, WORK / "nightly")
net.start(0, trust_disk=True)
assert net.ready(0) == "ready"
coop.reconcile()

net.json("transfer", coop.at, 1)
terms = (details, "--id", "may", "--out", WORK / "again.xml", *PAYER)
first = spawn(*net.command(*coop.words("bank export", *terms)), stdout=PIPE, stderr=STDOUT, text=True)
if not CONTROL:
    time.sleep(0.25)
    first.send_signal(signal.SIGTERM)
say(said := first.communicate()[0])
wait_for(lambda: coop.table("bank list")[0]["stage"] == "exported", 10)
for more in (), ("--dry-run",):
    again = coop.run("bank export", *terms, *more)
    said += again.stdout + again.stderr
verdict(reference not in said, "a paid request that the chain has lost is never listed", "it is listed")
