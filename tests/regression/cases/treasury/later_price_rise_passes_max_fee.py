"""A dividend costs its officer many times its printed greatest fee, if a rise is proposed after that.

The command prints the most that the fee can be, and a follower holds its call. The producer then raises the
price from 1 to 100, and the follower returns. With --control the price stays.
"""

from harness.addresses import crowd, sheet
from harness.case import CONTROL, capture, say, verdict, wait_for
from harness.laggard import Laggard

link = Laggard()
net = link.net
treasury = net.treasury(sheet(crowd(1000)))["treasury"]
assert net.reach(net.height(), 1)
words = ("treasury", "dividend", treasury, 10, "--id", "q1")
held = net.run(*words, "--timeout", "4s", api=link.api_that_cuts())
assert "is unknown" in held.stderr, "the follower must hold the call"
most = int(capture(r"at most (\S+)", held.stderr).replace(".", ""))
late = capture(r"\b([0-9a-f]{64})\b", held.stderr)
net.kill(1)
link.cut = False
if not CONTROL:
    net.json("chain", "propose", "--set", "unit_price=100", key=net.home(0) / "key.json", api=net.api(0))
    wait_for(lambda: net.get("/v1/chain")["params"]["unit_price"] == "100")
net.start(1)
wait_for(lambda: net.status(late) not in (None, "pending"))
ended = net.ended(late)
say("the call has", ended["status"], ended["failure"] or "")
assert net.run(*words, api=net.api(0)).returncode == 0, "a rerun must pay it"
fee = int(ended["fee"])
verdict(fee > most, f"the fee was {fee} base units, and the command said at most {most}")
