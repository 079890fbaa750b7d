"""The rerun of an interrupted `bank export` writes no file, and blames another run for its own.

The command waits behind a payout, and is interrupted. The treasurer runs it again, as the manual says. It
ends with "no file was written: another bank run was closed meanwhile". The request is `exported` though
nobody has a file, and next month's run leaves it out. With --control the rerun comes after the payout.
"""

import signal
import subprocess

from harness.case import CONTROL, WORK, capture, spawn, verdict, wait_for
from harness.coop import Coop, file
from harness.statements import confirmed

coop = Coop(members=20_000, block_time="500ms")
net, (key, account) = coop.net, coop.join(1001)
net.json("transfer", account, 300)
coop.do("bank offer", "--currency", "EUR")
coop.do("cash-out", 300, "--account", account, key=key)
details, out = file("details.csv", "member,name,iban\n1001,Ada Obi,NL91ABNA0417164300\n"), WORK / "run.xml"
payer = ("--payer", "Valley Co-op", "--iban", "DE89370400440532013000")
export = confirmed(net, *coop.words("bank export", details, "--id", "2027-05", "--out", out, *payer))
net.begin("running", *coop.words("dividend", 900, "--id", "dividend-2026"))
first = spawn(*net.command(*export), stderr=subprocess.PIPE, text=True)
assert first.stderr
closing = capture(r"sending transaction (\w+)", first.stderr.readline())
wait_for(lambda: net.status(closing) == "waiting")
first.send_signal(signal.SIGINT)
if CONTROL:
    net.ended(closing)
again = net.run(*export)
coop.run("bank list")
verdict(
    not out.exists() and "another bank run" in again.stderr,
    "the rerun wrote no file, and blamed another run",
    "the rerun knows its own run",
)
