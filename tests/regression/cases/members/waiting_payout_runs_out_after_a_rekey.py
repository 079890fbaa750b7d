"""An approved payout that waits behind another fails near its end, with its fee spent, if members got new
keys meanwhile.

The board approves a list, and then a dividend, which waits for the list's end. Meanwhile it approves new keys
for 700 of 20,000 members, who have no row in the list. The dividend begins, runs for its whole length, and
fails with "it needs more than the units that were prepaid: raise `max_units`". Nobody is paid.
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

net, members = Net(block_time="2s"), crowd(20_000)
made = net.treasury(sheet(members))
treasury = made["treasury"]
rows = "".join(f"{it[0]},0.01\n" for it in members[700:])
pay = (
    "treasury",
    "pay",
    treasury,
    file("list.csv", "member,amount\n" + rows),
    "--id",
    "r",
    "--rows",
    19_300,
    "--total",
    193,
)
keys = file("keys.csv", "member,new\n" + "".join(f"{it[0]},{someone(it[0])}\n" for it in members[:700]))
rekey = ("treasury", "rekey", treasury, "--file", keys, "--rows", 700)
(ann, _), (bob, _) = net.board(treasury, 2, 2)
words = (pay, ("treasury", "dividend", treasury, 600, "--id", "d27"), rekey)
first, second, keying = (net.json(*it, key=ann)["proposal"] for it in words)

approve = ("treasury", "approve", treasury)
rekeying = (*approve, keying, "--yes", "--despite-payout", "--tip", "0.000005")
if CONTROL:
    net.json(*rekeying, key=bob)
net.begin("running", *approve, first, "--tip", 0, key=bob)
dividend = net.begin("waiting", *approve, second, key=bob)
if not CONTROL:
    rekeyed = net.run(*rekeying, key=bob)
    assert rekeyed.returncode == 0 or (RULES_6 and "nothing was sent" in rekeyed.stderr)
    assert rekeyed.returncode or net.status(dividend) == "waiting", "the list ended too soon"

ended = net.ended(dividend)
say(
    "the dividend has",
    ended["status"],
    "for a fee of",
    ended["fee"],
    (ended.get("failure") or {}).get("message", ""),
)
verdict(
    ended["status"] != "succeeded", "an approved dividend ran out of units, and paid nobody", "it was paid"
)
