"""A change that leaves no room for a reservation is taken, and the reserved payout then never starts.

A treasury has a reservation, and 20 strangers' computations are live. The producers move to 20 places and
larger steps, of which a block holds one. That should be refused. Each block's units now go to a stranger's
guaranteed step, so the payout waits for as long as those calls last. With --control there are 19 of them.
"""

from harness.addresses import crowd, sheet
from harness.case import CONTROL, verdict
from harness.changing import Changing
from harness.modules import locked_contract

net, members = Changing(1), crowd(2000)
treasury = net.treasury(sheet(members))["treasury"]
net.json("contract", "reserve", treasury, key=net.dir / "steward.json")
for _ in range(19 if CONTROL else 20):
    locked_contract(net)
if not net.change("--set=max_live=20", "--set=step_units=5000", "--set=block_units=5000"):
    verdict(False, "the change is refused")
began = net.height()
net.run("treasury", "dividend", treasury, 100, "--id", "spring", "--timeout", "30s")
verdict(
    not net.balance(members[0][1]),
    f"the reserved payout has not landed after {net.height() - began} blocks",
    "the reserved payout has landed",
)
