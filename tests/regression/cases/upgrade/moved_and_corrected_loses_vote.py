"""After the upgrade from 0.1.0, a member with three moves and corrected ids loses their vote and dividends.

Under 0.1.0 a ballot is open and Q1 is paid. Ann's id is corrected, and she is then moved twice. Bob is moved,
his id is corrected, and he is moved again. No id or address is ever given to another person.

Right: both have Q1 in their statement and can vote.
Wrong: Q1 is missing, and their votes are refused.

With --control the upgrade comes before the changes.
"""

from harness.addresses import sheet, someone
from harness.case import CONTROL, first_release, verdict
from harness.net import Net, ballot

net = Net(4, binary=first_release())
(ann_key, ann), (bob_key, bob) = net.user(), net.user()
ann_second, bob_second = someone("ann 2"), someone("bob 2")
treasury = net.treasury(sheet([("ann", someone("ann"), 500), ("bob", someone("bob"), 300)]))["treasury"]
net.json(*ballot(treasury, "open", "agm", "Which?", "--choice", "a", "--choice", "b"))
net.json("treasury", "dividend", treasury, 800, "--id", "Q1")
if CONTROL:
    net.upgrade()
net.json("treasury", "move", treasury, "bob", bob_second)
corrected = sheet([("anne", someone("ann"), 500), ("rob", bob_second, 300)])
net.json("treasury", "import", treasury, corrected, *["--yes"] * CONTROL)
net.json("treasury", "move", treasury, "anne", ann_second)
net.json("treasury", "move", treasury, "anne", ann)
net.json("treasury", "move", treasury, "rob", bob)
if not CONTROL:
    net.upgrade()

wrong = []
for name, key, address in (("Ann", ann_key, ann), ("Bob", bob_key, bob)):
    if " \N{MULTIPLICATION SIGN} " not in net.run("treasury", "statement", treasury, address).stdout:
        wrong.append(f"{name}'s statement lacks Q1")
    if net.run(*ballot(treasury, "vote", "agm", "a"), key=key).returncode:
        wrong.append(f"{name} cannot vote")
verdict(wrong, ", ".join(wrong), "both have their dividend and their vote")
