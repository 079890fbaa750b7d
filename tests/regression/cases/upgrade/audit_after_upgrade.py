"""`audit` fails a good chain for ever, if a treasury was busy when the network was upgraded from 0.1.0.

The changelog allows an upgrade in mid-payout. The first block of rules 2 mends the storage of a released
treasury, as docs/internals/ledger.md says. The audit's check P2 does not know of that, and reports "the
storage of … changes though no call succeeds" if that contract is locked or has a call waiting at that moment.
Here two of three officers pay a dividend, while two proposals for one invoice, with different amounts, are
pending. The upgrade lapses those.

--control lets the payout land before the upgrade.
"""

import subprocess
import time
from typing import Any

from harness.addresses import sheet, someone
from harness.case import BINARY, CONTROL, first_release, say, spawn, until, verdict
from harness.operators import Operators

net = Operators(4, binary=first_release())
made = net.treasury(sheet([(f"m{i}", someone(f"m{i}"), 1 + i % 7) for i in range(30_000)]))
treasury = made["treasury"]
(second, second_address), (third, third_address) = net.user(), net.user()
net.json("treasury", "officers", treasury, net.owner, second_address, third_address, "--threshold", 2)
net.json("treasury", "withdraw", treasury, someone("supplier"), 5, "--id", "invoice-7")
net.json("treasury", "withdraw", treasury, someone("supplier"), 6, "--id", "invoice-7", key=second)
net.json("treasury", "dividend", treasury, 100, "--id", "q1")
spawn(
    *net.command("treasury", "dividend", treasury, 100, "--id", "q1", key=second),
    stdout=subprocess.DEVNULL,
    stderr=subprocess.DEVNULL,
)


def live() -> Any:
    return net.get("/v1/computations").get("computations")


assert until(live, 20)
if CONTROL:
    until(lambda: live() == [], 60)
say("stopping release 0.1.0 at block", net.height(), "with", len(live()), "payout running")
net.stop()
net.binary = BINARY
net.up()
until(lambda: live() == [], 60)
time.sleep(1)
done = net.run("audit", "--genesis", net.genesis)
verdict(
    done.returncode != 0 and "P2" in done.stdout,
    "the audit reports a violation in a chain that followed the rules",
    "the audit passes",
)
