"""Undoing an import with the right sheet and --restore leaves a member at the mistaken address.

The cooperative's sheet has only ids and shares, as in the manual. A day's changes put Ada's new address
into Ben's row, and also remove Cy by mistake. The treasurer does as the manual says, and imports the right
sheet with --restore. That succeeds and brings Cy back, but it says nothing of Ben, whose empty cell "keeps"
the mistaken address. His next dividend goes to Ada. With --control the right sheet has everyone's address.
"""

from harness.case import CONTROL, verdict
from harness.coop import Coop, file

coop = Coop()
rows = "".join(f"{id},10,{coop.account(id) if CONTROL else ''}\n" for id in (1001, 1002, 1003))
_, adas_new = coop.new_key("ada.json")
mistake = file("today.csv", f"member,shares,address\n1002,,{adas_new}\n1003,remove,\n")
assert "a sheet changes none" in coop.run("import", mistake, "--changes").stderr
removal = coop.do("import", file("today.csv", "member,shares\n1003,remove\n"), "--changes")["revision"]
right = file("all.csv", "member,shares,address\n" + rows)
coop.do("import", right, "--undo", removal, "--members", 3, "--total-shares", 30)
coop.do("dividend", 300, "--id", "dividend-2027")
verdict(coop.coins(adas_new), "after the undoing, a dividend went to the mistaken address", "Ben was paid")
