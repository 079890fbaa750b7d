"""A row of totals is skipped unchecked if its sum is not under "shares", so a sheet that has lost a member is
imported.

"Total,3746" and "Total shares: 3746" are both taken for notes (sheet/members.rs `add_total`). --control puts
the sum under "shares".
"""

from harness.addresses import sheet, someone
from harness.case import CONTROL, verdict
from harness.counts import totals
from harness.net import Net

net = Net()
rows = [(f"m{i}", someone(f"m{i}"), shares) for i, shares in enumerate((1200, 40, 1, 2500, 5))]
treasury = net.treasury(sheet(rows))["treasury"]
file = sheet(rows[1:])
file.write_text(file.read_text() + ("Total,,3746\n" if CONTROL else "Total,3746,\n"))
# The totals are first the true ones, and then those of the rows. Nobody is known to leave.
for stated in (totals(5, 3746), totals(4, 2546)):
    net.run("treasury", "import", treasury, file, *stated, as_typed=True)
left = net.json("treasury", "show", treasury)["total_shares"]
verdict(left != "3746", f"the sheet says 3746 in all, and was imported with {left}", "it was refused")
