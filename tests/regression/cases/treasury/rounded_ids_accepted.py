"""An id that has lost digits is accepted unless it is spelt with a capital E and a plus.

1.23457E+11 is refused. 1.23457e+11, as awk, R, Go and printf's %g write it, and 1.23457E11 become the
members' ids. On an import each such member is "renamed", which is no large change while they are few.
--control writes the ids as Excel does.
"""

from harness.addresses import sheet, someone
from harness.case import CONTROL, verdict
from harness.net import Net

net, taken = Net(), []
for id in ("1.23457E+11",) if CONTROL else ("1.23457e+11", "1.23457E11"):
    treasury = net.treasury(sheet([("123456789012", someone("a"), 5), ("7", someone("b"), 5)]))["treasury"]
    taken += [id] * (
        net.run(
            "treasury", "import", treasury, sheet([(id, someone("a"), 5), ("7", someone("b"), 5)])
        ).returncode
        == 0
    )
verdict(bool(taken), f"ids that have lost digits were loaded: {taken}", "they were refused")
