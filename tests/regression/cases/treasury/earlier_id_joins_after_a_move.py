"""A row with a member's earlier id admits her a second time, once she has also been moved.

Ada's id was corrected from 1001 to 1101. A form with her old id then says that she holds 25 shares. That
row is refused, since 1001 "may be them". But if she has meanwhile been moved to a new key, the same row
admits a new member unasked, though `statement` knows 1001 as Ada. Both rows then share the dividend. With
--control she is not moved.
"""

from harness.case import CONTROL, verdict
from harness.coop import Coop, file

coop = Coop()
coop.do("rename", 1001, 1101)
if not CONTROL:
    coop.do("move", 1101, coop.new_key("ada.json")[1])
assert coop.do("statement", 1001)["member"] == "1101"

coop.run("import", file("today.csv", "member,shares\n1001,25\n1002,12\n"), "--changes")
verdict(
    coop.do("show")["members"] != 3, "a member's earlier id has joined the register", "the row is refused"
)
