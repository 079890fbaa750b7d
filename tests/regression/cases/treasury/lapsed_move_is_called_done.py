"""`treasury approve` exits 0 and says "done before" of a move that has lapsed and was not made.

A member is moved to B, back to A, and to B again. Then B is lost, and Ann proposes the move back to A.
That proposal has the id of the first move back. It lapses, since another member is moved meanwhile. Bob's
`approve` finds his approval of the first, and reports success. The member stays at B, which gets the next
dividend. --control leaves out the first move back and its undoing.
"""

from harness.addresses import sheet, someone
from harness.case import CONTROL, say, verdict
from harness.net import Net

net, first, second = Net(), someone("A"), someone("B")
treasury = net.treasury(sheet([("m", first, 1), ("n", someone("n"), 1)]))["treasury"]
(ann, _), (bob, _) = net.board(treasury, 3, 2)[:2]


def propose(member: str, to: str) -> str:
    return str(net.json("treasury", "move", treasury, member, to, "--not-lost", key=ann)["proposal"])


for to in [second] if CONTROL else [second, first, second]:
    net.json("treasury", "approve", treasury, propose("m", to), "--yes", key=bob)
back = propose("m", first)
net.json("treasury", "approve", treasury, propose("n", someone("n 2")), key=bob)
is_called_done = net.run("treasury", "approve", treasury, back, "--yes", key=bob).returncode == 0
is_back = net.json("treasury", "statement", treasury, "m")["address"] == first
say("the member is at", "A" if is_back else "B")
verdict(is_called_done and not is_back, "a move that was not made is called done", "the lapse was reported")
