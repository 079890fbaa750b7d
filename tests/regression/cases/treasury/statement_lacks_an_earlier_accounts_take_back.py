"""A member's unclaimed money is taken back. They are then moved to a key of their own, and their id is
corrected. Their statement no longer shows the take-back, since the old account is recorded under the old id.
With --control the id stays.
"""

import time

from harness.case import CONTROL, verdict
from harness.coop import Coop

coop = Coop()
coop.do("dividend", 900, "--id", "dividend-2026")
coop.invite(1001, "--expires", "3s")
time.sleep(4)
coop.do("take-back", 1001)
coop.do("move", 1001, coop.new_key("ada.json")[1])
member = 1001 if CONTROL else 1101
if not CONTROL:
    coop.do("rename", 1001, 1101)
verdict(not coop.do("statement", member).get("taken_back"), "the statement lacks the take-back", "it has it")
