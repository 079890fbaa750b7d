"""A cooperative has two treasuries and one file of bank details. Release 0.4.0 exports the first's run
2027-05. After the upgrade the treasurer exports the second's 2027-05. Nothing was restored or has failed,
but the first's record is taken for a lost run of the second: Ben's 400 are marked `exported` with no file,
"since the bank has had it", Cy's request is cancelled, and the command exits with 0.
With --control the upgrade comes before the first export.
"""

from harness.case import CONTROL, WORK, fourth_release, say, verdict
from harness.coop import Coop, file
from harness.net import Net

PAYER = ("--payer", "Valley Co-op", "--iban", "DE89370400440532013000")
ROWS = "1001,Ada,NL91ABNA0417164300\n1002,Ben,BE68539007547034\n1003,Cy,AT611904300234573201\n"
net, details = Net(binary=fourth_release()), file("details.csv", "member,name,iban\n" + ROWS)


def with_requests(coins: int, *members: int) -> Coop:
    coop = Coop(net=net, members=3 if coins == 5 else 4)
    coop.do("dividend", 2000, "--id", "dividend-2026")
    coop.do("bank offer", "--currency", "EUR")
    for member in members:
        key, account = coop.join(member, f"{member}-{coins}")
        coop.do("cash-out", coins, "--account", account, key=key)
    return coop


first, second = with_requests(5, 1001, 1002), with_requests(400, 1003, 1002)
if CONTROL:
    net.upgrade()
assert first.export(details, "--id", "2027-05", "--out", WORK / "first.xml", *PAYER).returncode == 0
if not CONTROL:
    net.upgrade()
second.export(details, "--id", "2027-05", "--out", WORK / "second.xml", *PAYER)
stages = [second.do("statement", it)["cash_outs"][0]["stage"] for it in (1003, 1002)]
say("Cy's and Ben's requests are", stages)
is_lost = stages != ["asked", "asked"] and not (WORK / "second.xml").exists()
verdict(is_lost, "requests were closed or cancelled, and no file was written", "no request was lost")
