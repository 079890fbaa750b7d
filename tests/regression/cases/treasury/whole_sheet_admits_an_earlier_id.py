"""A whole sheet admits a member a second time under her earlier id, once she has moved.

Ada's id 1001 is changed to 2001, and she gets a new key. A sheet then has both ids, with totals to match. The
row for 1001 gets a new account and a dividend. With --control she keeps her key.
"""

from harness.case import CONTROL, verdict
from harness.coop import Coop, file

coop = Coop(2)
coop.do("rename", 1001, 2001)
if not CONTROL:
    coop.do("move", 2001, coop.net.user()[1])
done = coop.run("import", file("all.csv", "member,shares\n1001,10\n1002,10\n2001,10\n"), "--yes")
assert not done.returncode or "an earlier id" in done.stderr
verdict(coop.do("show")["members"] != 2, "she was admitted again under her earlier id", "the row is refused")
