"""A payment in a file of 0.4.0 is tied to another member's request, which a restore has given its number.

During a payout Ada's and then Ben's requests of 600 wait in line, and the backup is made. Ada cancels her
call, so release 0.4.0 pays Ben's as number 1. After a restore both calls run, and number 1 is Ada's. Ben
has moved to another bank. The treasurer finds that reference and amount on the bank's statement, and names
it as paid. Ada's request is then closed unpaid, and Ben's waits to be paid again. With --control Ada
cancels nothing.
"""

from harness.case import CONTROL, WORK, fourth_release, say, verdict
from harness.coop import Coop, file
from harness.operating import lose_disks
from harness.operators import Operators

PAYER = ("--payer", "Valley Co-op", "--iban", "DE89370400440532013000")
OLD_IBAN, NEW_IBAN = "BE68539007547034", "AT611904300234573201"
ROWS = "member,name,iban\n1001,Ada,NL91ABNA0417164300\n1002,Ben,{}\n"
net = Operators(1, block_time="500ms", binary=fourth_release())
coop = Coop(members=20_000, net=net)
coop.do("bank offer", "--currency", "EUR")
(ada, adas), (ben, bens) = coop.join(1001), coop.join(1002)
details = file("details.csv", ROWS.format(OLD_IBAN))
for account in adas, bens:
    net.json("transfer", account, 601)
net.begin("running", *coop.words("dividend", 900, "--id", "dividend-2026"))
first = net.begin("waiting", *coop.words("cash-out", 600, "--account", adas), key=ada)
second = net.begin("waiting", *coop.words("cash-out", 600, "--account", bens), key=ben)
net.json("backup", "--home", net.home(0), WORK / "nightly")
if not CONTROL:
    net.json("cancel", first, "--account", adas, key=ada)
assert net.status(second) == "waiting" and net.ended(second)["status"] == "succeeded"
may = (details, "--id", "may", "--out", WORK / "may.xml", *PAYER)
assert coop.export(*may).returncode == 0
lose_disks(net)
net.restore(0, WORK / "nightly")
net.start(0, trust_disk=True)
assert net.ready(0) == "ready" and net.ended(second)["status"] == "succeeded"
net.upgrade()

file("details.csv", ROWS.format(NEW_IBAN))
one, two = (it["reference"] for it in coop.table("bank list"))
coop.run("bank export", *may, "--paid", one)
is_mistaken = not CONTROL and coop.table("bank list")[0]["run"] == "may"
if not is_mistaken:
    answers = ("--paid" if CONTROL else "--unpaid", one)
    june = coop.run("bank export", details, "--id", "june", "--dry-run", *PAYER, *answers)
    assert june.returncode and two in june.stderr
    file("details.csv", ROWS.format(NEW_IBAN) + f"{two},Ben,{OLD_IBAN}\n")
    assert coop.do("bank export", *may, *answers, "--paid", two)["put_back"]
    assert [it["run"] for it in coop.table("bank list")] == ["may" if CONTROL else "", "may"]
    file("details.csv", ROWS.format(NEW_IBAN))
    assert coop.do("bank export", *may, "--dry-run")["lost_requests"] == []
say("the requests are", [(it["member"], it["stage"]) for it in coop.table("bank list")])
verdict(is_mistaken, "Ben's payment closed Ada's request", "each payment closed its own member's request")
