"""Ann proposes a sheet in which Ada has 80 shares by mistake, and Ben rightly has 20. She runs it again with
Ada's true 10. That makes a second proposal, and nothing says that the first still has her approval, so Bob
completes it. With --control she corrects Ada's row alone.
"""

from harness.case import CONTROL, verdict
from harness.coop import Coop, file

coop = Coop()
(ann, _), (bob, _) = coop.net.board(coop.at, 2, 2)
wrong = file("wrong.csv", "member,shares\n1001,80\n1002,20\n")
mistake = coop.do("import", wrong, "--changes", key=ann)["proposal"]
right = file("right.csv", "member,shares\n1001,10\n" + ("" if CONTROL else "1002,20\n"))
if mistake in coop.run("import", right, "--changes", key=ann).stderr:
    coop.do("revoke", mistake, key=ann)
    coop.do("import", right, "--changes", key=ann)
coop.run("approve", mistake, "--yes", key=bob)
verdict(coop.do("statement", 1001)["shares"] != "10", "a corrected mistake lands", "the mistake is named")
