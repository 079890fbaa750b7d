"""With blocks of 31 s, a newcomer that every producer has approved never gets its seat.

A node's word that it is ready counts for a minute, and it repeats that only every four blocks. The newcomer
begins after the proposal, and the producers after the last approval. If that is two blocks later, their words
never count together. With --control a block takes 12 s. This takes five minutes.
"""

from harness.case import CONTROL, until, verdict, wait_for
from harness.changing import Changing

slot = 12 if CONTROL else 31
net = Changing(2, 1, f"{slot}s")
first, second = (net.home(i) / "key.json" for i in (0, 1))
proposal = net.json("chain", "propose", "--add", net.home(2) / "card.json", key=first)["proposal"]
net.json("chain", "approve", proposal, "--wait", "none", key=second)
wait_for(lambda: all(len(it["approvals"]) == 2 for it in net.chain()["proposals"]), 2 * slot)
began = net.height()
decided = until(lambda: net.chain()["changes"], 7 * slot, 1)
net.run("chain", "show")
verdict(
    not decided,
    f"all nodes run, and nothing is decided {net.height() - began} blocks later",
    "it gets its seat",
)
