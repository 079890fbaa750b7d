"""After a change of `step_units`, a list that was paid is called another list, and the advice pays it twice.

A treasurer pays a list. The producers then raise `step_units`. She runs the very same command again, as the
manual allows, and is told that the id was paid "with other rows or terms: use a new id". A list's hash
depends on how it is cut into chunks, and that follows today's parameters. With --control the producers raise
`unit_price` instead.
"""

from harness.addresses import crowd, sheet
from harness.case import CONTROL, WORK, say, verdict
from harness.changing import Changing
from harness.signing import COIN

net, members = Changing(1), crowd(6000)
treasury = net.treasury(sheet(members))["treasury"]
(WORK / "list.csv").write_text("member,amount\n" + "".join(f"{it[0]},0.01\n" for it in members))
pay = ("treasury", "pay", treasury, WORK / "list.csv", "--rows", 6000, "--total", 60, "--id")
net.json(*pay, "refund")
assert net.change("--set", "unit_price=2" if CONTROL else "step_units=300")
again = net.run(*pay, "refund")
if "use a new id" in again.stderr:
    net.json(*pay, "refund-2")
got = net.balance(members[0][1]) / COIN
say("the list gives each member 0.01, and the first has", got)
verdict(got != 0.01, "the same list is called another, and is paid twice", "the list is paid once")
