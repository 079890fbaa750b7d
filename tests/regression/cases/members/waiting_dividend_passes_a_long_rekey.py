"""A dividend that has waited behind a list begins while a later rekey runs, and pays the lost keys.

No command watches when its turn comes, so only the chain can hold it back. The board approves a list and a
dividend, and then new keys for 200 members who have no row in the list. That rekey outlasts the list. The
audit must also follow the dividend from one queue to the other. With --control the rekey lands first.

Promise: docs/reference/treasury.md, "When a change takes effect".
"""

from harness.addresses import crowd, sheet, someone
from harness.case import CONTROL, say, verdict, wait_for
from harness.coop import file
from harness.net import Net

net, members = Net(block_time="400ms", sets=["block_units=1000", "max_live=10"]), crowd(4000)
treasury = net.treasury(sheet(members))["treasury"]
(ann, _), (bob, _) = net.board(treasury, 2, 2)
rows = file("list.csv", "member,amount\n" + "".join(f"{it[0]},0.01\n" for it in members[200:]))
keys = file("keys.csv", "member,new\n" + "".join(f"{it[0]},{someone(it[0])}\n" for it in members[:200]))
asked = (
    ("pay", treasury, rows, "--id", "r", "--rows", 3800, "--total", 38),
    ("dividend", treasury, 400, "--id", "d27"),
    ("rekey", treasury, "--file", keys, "--rows", 200),
)
listed, dividend, keying = (
    ("treasury", "approve", treasury, net.json("treasury", *it, key=ann)["proposal"]) for it in asked
)
if CONTROL:
    net.json(*keying, "--yes", key=bob)
first = net.begin("running", *listed, key=bob)
second = net.begin("waiting", *dividend, key=bob)
if not CONTROL:
    rekey = net.begin("running", *keying, "--yes", "--despite-payout", key=bob)
    wait_for(lambda: net.status(first) == "succeeded", 120, "the end of the list")
    assert net.status(rekey) == "running", "the rekey ended too soon"
    say("the dividend is", net.status(second), net.get(f"/v1/transactions/{second}").get("waiting"))
    assert net.ended(rekey, 120)["status"] == "succeeded"
paid = net.ended(second, 120)["status"] == "succeeded"
is_astray = not paid or net.balance(members[0][1]) > 0 or net.balance(someone(members[0][0])) == 0
verdict(
    is_astray or net.run("audit", "--genesis", net.dir / "genesis.json").returncode,
    "the lost keys were paid, or nobody was, or the audit failed",
    "the dividend waited for the rekey",
)
