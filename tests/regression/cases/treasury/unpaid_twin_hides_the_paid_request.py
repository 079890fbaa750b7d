"""Under rules 4, a request that the bank has paid goes into a second file if a like one comes before it.

During a payout Ada asks for 300 twice, and both requests wait in line when the backup is made. She cancels
the first, and May's run pays the second. After a restore both wait again. The export asks only about the
first, which the bank's statement lacks, so the treasurer says `--unpaid`. It never asks about the second,
which has the very number of May's payment, and June's file pays both. With --control the first is for 200.
"""

import re

from harness.case import CONTROL, WORK, fourth_release, say, verdict
from harness.coop import Coop, file
from harness.operating import lose_disks
from harness.operators import Operators

PAYER = ("--payer", "Valley Co-op", "--iban", "DE89370400440532013000")
net = Operators(1, block_time="500ms", binary=fourth_release())
coop = Coop(members=20_000, net=net)
coop.do("bank offer", "--currency", "EUR")
ada, adas = coop.join(1001)
details = file("details.csv", "member,name,iban\n1001,Ada,NL91ABNA0417164300\n")
net.json("transfer", adas, 600)
net.upgrade()
net.begin("running", *coop.words("dividend", 900, "--id", "dividend-2026"))
for id, amount in ("a", 200 if CONTROL else 300), ("b", 300):
    request = net.begin("waiting", *coop.words("cash-out", amount, "--account", adas, "--id", id), key=ada)
net.json("backup", "--home", net.home(0), WORK / "nightly")
assert net.status(request) == "waiting" and net.ended(request)["status"] == "succeeded"
unpaid, paid = (it["reference"] for it in coop.table("bank list"))
coop.do("cash-out", "--cancel", unpaid, "--account", adas, key=ada)
assert coop.export(details, "--id", "may", "--out", WORK / "may.xml", *PAYER).returncode == 0
lose_disks(net)
net.restore(0, WORK / "nightly")
net.start(0, trust_disk=True)
assert net.ready(0) == "ready" and net.ended(request)["status"] == "succeeded"

answers: list[str] = []
for _ in range(2):
    asked = coop.run("bank export", details, "--id", "may", "--out", WORK / "none", *PAYER, *answers).stderr
    answers += [f"--{word}={it}" for word, it in (("unpaid", unpaid), ("paid", paid)) if f"{it}:" in asked]
coop.export(details, "--id", "june", "--out", june := WORK / "june.xml", *PAYER, *answers)
references = re.findall("<EndToEndId>(.*?)<", june.read_text()) if june.exists() else []
say("May's file pays", paid, "and June's", references)
verdict(any(it.startswith(paid) for it in references), "one request is in two files", "it is paid once")
