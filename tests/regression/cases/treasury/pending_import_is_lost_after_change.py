"""After a change of `step_units`, a large import that awaits approval can no longer be approved.

The approver's command cuts the published rows into chunks by today's parameters, and so gets another hash.
With --control the producers raise `unit_price` instead.
"""

from harness.addresses import crowd, sheet
from harness.case import CONTROL, verdict
from harness.changing import Changing

net, members = Changing(1), crowd(12_000)
treasury = net.treasury(sheet(members[:5]))["treasury"]
(ann, _), (bob, _) = net.board(treasury, 2, 2)
proposal = net.json("treasury", "import", treasury, sheet(members), "--yes", key=ann)["proposal"]
assert net.change("--set", "unit_price=2" if CONTROL else "step_units=300")
net.run("treasury", "approve", treasury, proposal, "--yes", key=bob)
loaded = net.json("treasury", "show", treasury)["members"]
verdict(loaded != len(members), "the pending import cannot be approved", "it was approved and loaded")
