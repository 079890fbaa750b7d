"""The undo of a `move` says "done before" while a cut-off node holds the mistake, which then lands.

A follower loses its link just before it takes an officer's move to a wrong address. The officer moves the
member back through the producer, which has never heard of it. The link returns, and a dividend goes to the
wrong address. With --control the link returns before the undo.
"""

from harness.addresses import sheet, someone
from harness.case import CONTROL, capture, say, verdict
from harness.laggard import Laggard

link = Laggard(block_time="1s")
net, ann, wrong = link.net, someone("ann"), someone("a stranger")
treasury = net.treasury(sheet([("ann", ann, 10)]))["treasury"]
assert net.reach(net.height(), 1)
sent = net.run("treasury", "move", treasury, "ann", wrong, "--wait", "none", api=link.api_that_cuts())
mistake = capture(r"sending transaction (\w+)", sent.stderr)
assert link.cut and sent.returncode == 0


def heal() -> None:
    link.cut = False
    assert net.ended(mistake).get("final")


if CONTROL:
    heal()
decision = net.json("treasury", "move", treasury, "ann", ann, "--not-lost")["decision"]
heal()
net.json("treasury", "dividend", treasury, 100, "--id", "Q1")
say(f"the undo said {decision}; ann has", net.balance(ann), "and the stranger", net.balance(wrong))
verdict(
    decision == "already_done" and net.balance(wrong),
    "the undo was reported done, and the dividend went to the wrong address",
    "the undo holds",
)
