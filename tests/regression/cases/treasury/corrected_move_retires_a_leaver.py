"""A leaver is shut out for good if a mistaken move to her account is corrected by a second move.

Ada has left with coins in her account. Ben has lost his key, and the treasurer moves him to her account by
mistake, and then to his new key. Ada can no longer cash out. Taking both moves back, one by one, does not
help. With --control Ben is moved back before he is moved to his new key.
"""

from harness.case import CONTROL, verdict
from harness.coop import Coop, file

coop = Coop()
coop.do("dividend", 1800, "--id", "dividend-2026")
coop.do("bank offer", "--currency", "EUR")
(ada, adas), bens, (_, new) = coop.join(1001), coop.account(1002), coop.net.user()
coop.do("import", file("today.csv", "member,shares\n1001,remove\n"), "--changes")
assert "left" in coop.run("move", 1002, adas).stderr
for address in [adas, bens, new] if CONTROL else [adas, new, adas, bens, new]:
    coop.do("correct", 1002, address)
asked = coop.run("cash-out", 600, "--account", adas, key=ada)
verdict(asked.returncode, "undone moves have shut a leaver out", "the leaver can cash out")
