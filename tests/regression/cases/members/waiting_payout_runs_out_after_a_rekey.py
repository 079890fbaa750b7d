"""An approved payout that waits behind another fails near its end, with its fee spent, if members got new
keys meanwhile.

The board approves a list, and then a dividend, which waits for the list's end. Meanwhile it approves new keys
for 300 of 6,000 members, who have no row in the list. If those land first, the dividend runs for its whole
length and fails for want of units. If they do not, it pays the old keys.
With --control the new keys land before the payouts are approved.

Promise: docs/reference/treasury.md, a change of the register lapses no payment, "the register can go on
changing", and the command "first prints the most that this can be". Other payments "wait" while a payout
runs.

Cause: `units::paying` (crates/treasury/src/units.rs) prepays 36 units for each move that the register has
when the call is *signed*, and the call pays by the register of its *start*. An approval that will wait has no
margin for more.
"""

from harness.addresses import crowd, sheet, someone
from harness.case import CONTROL, RULES_6, say, verdict
from harness.coop import file
from harness.net import Net

net, members = Net(block_time="600ms", sets=["block_units=1000", "max_live=10"]), crowd(6000)
made = net.treasury(sheet(members))
treasury = made["treasury"]
rows = "".join(f"{it[0]},0.01\n" for it in members[300:])
pay = (
    "treasury",
    "pay",
    treasury,
    file("list.csv", "member,amount\n" + rows),
    "--id",
    "r",
    "--rows",
    5700,
    "--total",
    57,
)
keys = file("keys.csv", "member,new\n" + "".join(f"{it[0]},{someone(it[0])}\n" for it in members[:300]))
rekey = ("treasury", "rekey", treasury, "--file", keys, "--rows", 300)
net.json("contract", "unreserve", treasury)
(ann, _), (bob, _) = net.board(treasury, 2, 2)
words = (pay, ("treasury", "dividend", treasury, 600, "--id", "d27"), rekey)
first, second, keying = (net.json(*it, key=ann)["proposal"] for it in words)

approve = ("treasury", "approve", treasury)
rekeying = (*approve, keying, "--yes", "--despite-payout")
if CONTROL:
    net.json(*rekeying, key=bob)
net.begin("running", *approve, first, "--tip", 0, key=bob)
dividend = net.begin("waiting", *approve, second, key=bob)
if not CONTROL:
    rekeyed = net.run(*rekeying, key=bob)
    assert rekeyed.returncode == 0 or (RULES_6 and "nothing was sent" in rekeyed.stderr)

ended = net.ended(dividend, 180)
say(
    "the dividend has",
    ended["status"],
    "for a fee of",
    ended["fee"],
    (ended.get("failure") or {}).get("message", ""),
)
is_astray = not CONTROL and rekeyed.returncode == 0 and net.balance(members[0][1]) > 0
verdict(
    ended["status"] != "succeeded" or is_astray,
    "an approved dividend ran out of units, or paid the old keys",
    "it was paid",
)
