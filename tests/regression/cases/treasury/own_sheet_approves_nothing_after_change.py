"""Ann proposes an import, and `step_units` changes. Bob approves by importing the same sheet. His command
cuts it by today's parameters, so it makes a second proposal, and neither is decided.
With --control `unit_price` changes.
"""

from harness.addresses import crowd, sheet
from harness.case import CONTROL, verdict
from harness.changing import Changing

net, members = Changing(1), crowd(12_000)
treasury, whole = net.treasury(sheet(members[:5]))["treasury"], sheet(members)
(ann, _), (bob, _) = net.board(treasury, 2, 2)
net.json("treasury", "import", treasury, whole, "--yes", key=ann)
assert net.change("--set", "unit_price=2" if CONTROL else "step_units=300")
decision = net.json("treasury", "import", treasury, whole, "--yes", key=bob)["decision"]
verdict(decision == "pending", "both approved one sheet, and it was not loaded", "it was loaded")
