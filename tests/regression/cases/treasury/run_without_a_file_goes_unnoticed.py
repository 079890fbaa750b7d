"""A bank run whose export was killed never gets a file, and the next month's export does not say so.

May's export is killed once it has sent the closing, and so prints no advice. Its record stays a draft,
which proves that no file was written from it. June's export reads that draft, counts Ada as already paid
through the bank, and mentions nothing. Her May request is `exported` for good, and is in no file. With
--control May is run again first.
"""

import subprocess

from harness.case import CONTROL, WORK, broken, spawn, verdict, wait_for
from harness.coop import Coop, file
from harness.statements import confirmed

coop = Coop(block_time="1s")
net = coop.net
coop.do("dividend", 600, "--id", "dividend-2026")
coop.do("bank offer", "--currency", "EUR")
ada, adas = coop.join(1001)
coop.do("cash-out", 10, "--account", adas, key=ada)
details = file("details.csv", "member,name,iban\n1001,Ada Obi,NL91ABNA0417164300\n")


def run(id: str) -> tuple[object, ...]:
    return (
        details,
        "--id",
        id,
        "--out",
        WORK / f"{id}.xml",
        "--payer",
        "Valley",
        "--iban",
        "BE68539007547034",
    )


may = spawn(*net.command(*confirmed(net, *coop.words("bank export", *run("may")))), stderr=subprocess.PIPE)
assert may.stderr
closing = may.stderr.readline().decode().split()[-1]
wait_for(lambda: net.status(closing), what="the closing's arrival")
may.kill()
net.ended(closing)
if (WORK / "may.xml").exists():
    broken("the export ended before it was killed")
if CONTROL:
    coop.export(*run("may"))

coop.do("cash-out", 11, "--account", adas, key=ada)
june = coop.export(*run("june"))
verdict(
    not ((WORK / "may.xml").exists() or june.returncode or "may" in june.stdout + june.stderr),
    "a closed run has never had a file, and the next export says nothing of it",
    "the run has its file, or is pointed out",
)
