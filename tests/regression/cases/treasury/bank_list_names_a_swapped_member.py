"""After two swapped addresses are corrected, `bank list` gives one member's cash-out to the other.

With --control the first sheet is right.
"""

import csv
import io

from harness.addresses import sheet, someone
from harness.case import CONTROL, verdict
from harness.net import Net

net = Net(block_time="100ms")
(key, adas), bens = net.user(), someone("ben")
first, second = (adas, bens) if CONTROL else (bens, adas)
treasury = net.treasury(sheet([("ada", first, 10), ("ben", second, 10)]))["treasury"]
net.json("treasury", "bank", "offer", treasury, "--currency", "EUR")
net.json("treasury", "cash-out", treasury, 50, key=key)
net.json("treasury", "correct", treasury, "ada", adas, "ben", bens)
[row] = csv.DictReader(io.StringIO(net.run("treasury", "bank", "list", treasury).stdout))
verdict(row["member"] != "ada", f"Ada's cash-out is listed as {row['member']}'s", "it is listed as hers")
