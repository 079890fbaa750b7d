"""The changelog's upgrade, followed word for word from a released binary, with no setting changed.

Four producers of the disk format that the argument names are stopped in mid-payout, at different heights,
with a withdrawal waiting. Each must start on this release with no operator, keep its final blocks and pay
exactly. The old release must then refuse the home, and leave its files alone. No bug has been found here.
The stored homes of crates/cli/tests/data cannot show this, since a node would take them for copies.
"""

import sys

from harness.addresses import crowd, sheet, someone
from harness.case import BINARY, broken, first_release, say, second_release, third_release, until, verdict
from harness.net import Net

MEMBERS, COIN = 1_000, 1_000_000
old = {"1": first_release, "2": second_release, "3": third_release}[sys.argv[1]]()
net = Net(4, block_time="500ms", sets=["block_units=250", "max_live=1"], binary=old)
members, payee = crowd(MEMBERS), someone("payee")
treasury = net.treasury(sheet(members))["treasury"]
payout = net.begin("running", "treasury", "dividend", treasury, 500, "--id", "q1")
withdrawal = net.begin("waiting", "treasury", "withdraw", treasury, payee, 7, "--id", "rent")
net.stop(3)
height = net.height() + 1
if not net.reach(height) or net.status(payout) != "running":
    broken("three producers did not go on with the payout")
last = net.block(height)[1]
net.stop(0, 1, 2)

net.binary = BINARY
net.up()
faults = [
    f"a call has {it['status']}" for it in map(net.ended, (payout, withdrawal)) if it["status"] != "succeeded"
]
owed = {payee: 7 * COIN, treasury: 493 * COIN} | {it[1]: 500 * COIN // MEMBERS for it in members}
faults += [f"{it} has {net.balance(it)}" for it, amount in owed.items() if net.balance(it) != amount]
top = net.height()
for i in range(net.count):
    if not net.reach(top, i) or net.block(top, i)[1]["hash"] != net.block(top)[1]["hash"]:
        faults.append(f"node {i} is not on the chain")
    elif net.block(height, i)[1]["hash"] != last["hash"]:
        faults.append(f"node {i} has replaced a final block")


def contents() -> dict[str, bytes]:
    return {str(it): it.read_bytes() for it in net.files(0, "*") if it.is_file()}


net.stop()
before, net.binary = contents(), old
net.start(0)
until(lambda: not net.alive(0), 60)
say("the old release:", net.state(0), net.log(0))
if not net.nodes[0].poll() or "format" not in net.whole_log(0) or contents() != before:
    faults.append("the old release did not refuse the home, or changed it")
verdict(
    faults, f"the upgrade failed: {faults[:5]}", "the payout was exact, and the old release refuses the home"
)
