"""One clean restart ends all histories, events and books, if the given-up blocks are recent.

A running archive has indexed every block. It loses a segment that nobody else has, and is restarted. Its
operator gives the segment up, as the manual says. The index is saved only at every 1,024th block, and not
at a clean stop. So it goes back to block 1,024, and waits at the gap for ever. Every history answers 503,
for new payments too. With --control the lost segment lies before block 1,024.
"""

from harness.case import CONTROL, say, until, verdict
from harness.coop import Coop
from harness.loopback import http

coop = Coop(block_time="20ms", settings=["chain.archive=true", "chain.keep_blocks=16"])
net = coop.net
coop.do("dividend", 900, "--id", "q1")
assert net.reach(1700, seconds=120)
history = f"{net.api(0)}/v1/accounts/{coop.at}/history"
assert until(lambda: http(history)[0] == 200, 30)
net.stop(0)
lost = net.files(0, "whole-*")[1 if CONTROL else 18]
lost.unlink()
net.up()
net.forget_missing(0)
answers = until(lambda: http(history)[0] == 200, 15)
say("without", lost.name, "it answers", str(http(history))[:200], net.log(0, 3))
verdict(not answers, "histories are gone for good", "histories are whole")
