"""An approver is not told that an import with `--restore` gives a member back a key that it calls retired.

Member 7 loses her key, is removed, and is added again at a new address. An old sheet is then refused, since
its address "was retired". Ann imports it with `--restore`, as the refusal suggests. Bob's `approve` shows a
plain move with no `bring BACK`, asks nothing, and the next dividend goes to the lost key.
With --control one import changes her address, and Bob is stopped.
"""

from harness.addresses import sheet, someone
from harness.case import CONTROL, verdict
from harness.net import Net

net, lost = Net(), someone("lost")
others = [(f"m{i}", someone(f"m{i}"), 10) for i in range(20)]
old = sheet([*others, ("7", lost, 10)])
treasury = net.treasury(old)["treasury"]
if not CONTROL:
    net.json("treasury", "import", treasury, sheet(others))
    net.json("treasury", "import", treasury, sheet([*others, ("7", someone("new"), 10)]))
else:
    net.json("treasury", "rekey", treasury, "7", someone("new"))
(ann, _), (bob, _) = net.board(treasury, 2, 2)
assert "`treasury correct`" in net.run("treasury", "import", treasury, old, key=ann).stderr
proposal = net.json("treasury", "correct", treasury, "7", lost, "--not-lost", key=ann)["proposal"]
net.run("treasury", "approve", treasury, proposal, key=bob)
for officer in (ann, bob):
    net.json("treasury", "dividend", treasury, 210, "--id", "q1", key=officer)
verdict(net.balance(lost), "the approver was not warned, and the lost key was paid", "he was asked")
