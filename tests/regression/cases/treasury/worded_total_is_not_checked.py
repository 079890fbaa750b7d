"""A whole sheet that has lost a row is loaded, although its own total says so.

Its last line reads "Total shares issued: 40". A member's row was deleted, and the stated totals were counted
from the rows. sheets.md says that a skipped total must be right, whatever totals are stated. But one with any
further word now states nothing, so the member is removed. With --control it reads "Total shares: 40".
"""

from harness.case import CONTROL, verdict
from harness.coop import Coop, file

coop = Coop(members=4)
total = "Total shares: 40" if CONTROL else "Total shares issued: 40"
rows = file("sheet.csv", f"member,shares\n1001,10\n1002,10\n1003,10\n{total},\n")
coop.run("import", rows, "--members", 3, "--total-shares", 30, "--yes", as_typed=True)
verdict(coop.do("show")["members"] < 4, "a sheet that misses its own total was loaded", "it is refused")
