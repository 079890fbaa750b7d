"""A member with no address is dropped as a subtotal, if her id is a word for "total".

Suma's shares happen to be the sum of the rows above, so the same bytes are a sound Spanish sheet. With
--control she is called Uma, and her row is refused.
"""

from harness.addresses import sheet, someone
from harness.case import CONTROL, verdict
from harness.net import Net

rows = [("Ann", someone("ann"), 10), ("Uma" if CONTROL else "Suma", "", 10), ("Bob", someone("bob"), 10)]
made = Net().run("treasury", "create", sheet(rows))
assert made.returncode == 0 or "line 3" in made.stderr
verdict(made.returncode == 0, "a member was dropped", "her row is refused")
