"""In a column that groups thousands with spaces, the fraction `12,500` loads as 12,500 shares.

`1 200` shows that the comma does not group here, so this is no sound English sheet, as that of F269 is.
But only points and commas count as evidence. With --control the column has `1200`, and is refused.
"""

from harness.addresses import someone
from harness.case import CONTROL, WORK, verdict
from harness.counts import totals
from harness.net import Net

cells = ["1200" if CONTROL else "1\u00a0200", "35", "12,500"]
file, net = WORK / "members.csv", Net()
rows = [f"m{i};{someone(str(i))};{shares}\n" for i, shares in enumerate(cells)]
file.write_text("member;address;shares\n" + "".join(rows))
made = net.run("treasury", "create", file, *totals(3, 1247))
verdict("13735" in made.stdout, "twelve and a half shares loaded as 12,500", "the sheet is refused")
