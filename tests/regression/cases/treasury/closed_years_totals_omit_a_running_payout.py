"""The totals of a period that is over leave out a payout which still runs, and nothing says so.

A dividend begins just before the year's last midnight. By the manual it is in that year's totals. A job
prints the tax slips once the year is over, while the payout still runs. They lack the dividend, with no
warning, and the same command prints other totals for the same year a little later. With --control the
payout has ended.
"""

import time

from harness.case import CONTROL, broken, say, verdict, wait_for
from harness.coop import Coop

coop = Coop(members=30_000, block_time="500ms")
net = coop.net
payout = net.begin("running", *coop.words("dividend", 3000, "--withhold", 25, "--id", "dividend-2027"))
midnight = int(time.time()) + 1
year = ("--to", time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(midnight - 1)))
wait_for(lambda: net.get("/v1/status")["final"]["time"] > midnight * 1000, what="the end of the year")
if CONTROL:
    net.ended(payout)

early = net.attempt(*coop.words("totals", *year))
if not CONTROL and net.status(payout) != "running":
    broken("the payout ended too soon")
net.ended(payout)
late = net.attempt(*coop.words("totals", *year))
say("first:", *early.stderr.split(), "\nlater:", *late.stderr.split())
is_silent = not early.returncode and not any(it in early.stderr for it in ("unfinished", "dividend-2027"))
verdict(
    is_silent and early.stdout != late.stdout,
    "the totals of a year that was over lacked its dividend, with no warning",
    "the totals are whole, or say that they are not",
)
