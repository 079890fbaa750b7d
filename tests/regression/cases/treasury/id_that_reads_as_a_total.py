"""A member with no address is dropped as a subtotal, if her id is a word for "total".

Suma's shares happen to be the sum of the rows above, so the same bytes are a sound Spanish sheet. With
--control she is called Uma.
"""

from harness.addresses import sheet, someone
from harness.case import CONTROL, verdict
from harness.counts import totals
from harness.net import Net

rows = [("Ann", someone("ann"), 10), ("Uma" if CONTROL else "Suma", "", 10), ("Bob", someone("bob"), 10)]
net = Net()
made = net.run("treasury", "create", sheet(rows), *totals(2, 20))
assert made.returncode == 0 or "line 3" in made.stderr
is_loaded = net.json("treasury", "create", sheet(rows), *totals(3, 30))["members"] == 3
verdict(made.returncode == 0 or not is_loaded, "a member was dropped", "her row is a member's")
