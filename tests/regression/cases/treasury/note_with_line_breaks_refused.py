"""A properly quoted CSV is refused for a postal address that begins and ends with a line break.

An export joins company, street and country with line breaks, and one member has neither company nor country.
The cell is in a column that is never read, and is quoted as RFC 4180 asks. It is taken for two ditto marks,
since it begins and ends with a line break or a comma and holds a comma. The message says to close a quotation
mark that is closed. Release 96606b1 reads the file. --control gives that member a country.
"""

import csv

from harness.addresses import sheet, someone
from harness.case import CONTROL, WORK, verdict
from harness.counts import totals
from harness.net import Net

net = Net()
treasury = net.treasury(sheet([("1", someone("1"), 5)]))["treasury"]
with open(file := WORK / "members.csv", "w", newline="") as out:
    csv.writer(out).writerows(
        [
            ("member", "address", "shares", "postal"),
            ("1", someone("1"), 5, "\n".join(("Acme Ltd", "1 Mill Rd, York", "UK"))),
            ("2", someone("2"), 7, "\n".join(("", "12 High St, Leeds", "UK" * CONTROL))),
        ]
    )
done = net.run("treasury", "import", treasury, file, "--dry-run", *totals(2, 12))
verdict(done.returncode, "a well-formed sheet was refused", "it was read")
