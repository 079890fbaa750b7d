"""`treasury import`, run again, reports success for an import that no final block holds.

Two of five producers are down, so blocks are confirmed and none is final. An import is loaded in confirmed
blocks, and is run again to make sure of it. It is told to wait for final, which is the default, yet exits 0
at once with `already_done`, while the final register is the old one. With --control all five are up, and
the answer is true.
"""

import json

from harness.addresses import sheet, someone
from harness.case import CONTROL, say, verdict
from harness.net import Net

net = Net(producers=5, block_time="500ms")
ann, bob = ("ann", someone("ann"), 10), ("bob", someone("bob"), 30)
treasury = net.treasury(sheet([ann]))["treasury"]
if not CONTROL:
    net.kill(3, 4)
words = ("--json", "treasury", "import", treasury, sheet([ann, bob]), "--yes", "--timeout", "8s")
net.run(*words, "--wait", "confirmed")
again = net.attempt(*words, "--wait", "final")
decision = json.loads(again.stdout).get("decision") if again.returncode == 0 else again.stderr
status = net.get("/v1/status")
say(
    "run again:",
    again.returncode,
    decision,
    "at",
    status["confirmed_height"],
    "final",
    status["final_height"],
)
members = net.json("treasury", "show", treasury, "--at", "final")["members"]
verdict(
    again.returncode == 0 and members != 2,
    f"`import --wait final` said {decision}, and the final register has {members} of its 2 members",
    "the answer was true",
)
