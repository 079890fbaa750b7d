"""Ada, member 1001, left long ago, and this year's sheet gives her id to Zed. The treasurer first imports a
copy that is cut short, which removes 1003, and undoes that as the manual says, by the right sheet and
--restore. That brings back Ada too, whom no mistake had removed. So Zed's shares are on her account, and she
spends his dividend. With --control there is no mistake, and the import asks who 1001 is.
"""

from harness.case import CONTROL, say, verdict
from harness.coop import Coop, file

coop = Coop()
ada, adas = coop.join(1001)
coop.do("import", file("today.csv", "member,shares\n1001,remove\n"), "--changes")
coop.do("dividend", 100, "--id", "dividend-2026")

undo = (
    [] if CONTROL else ["--undo", coop.do("import", file("cut.csv", "member,shares\n1002,10\n"))["revision"]]
)
right = (file("right.csv", "member,shares\n1002,10\n1003,10\n1001,80\n"), "--members", 3, "--yes")
coop.run("import", *right, "--total-shares", 100, *undo)
coop.do("dividend", 1000, "--id", "dividend-2027")
say("Ada has", coop.coins(adas))
spent = coop.net.run("transfer", coop.net.address(), 800, "--account", adas, key=ada).returncode == 0
verdict(spent, "a leaver has spent the joiner's dividend", "the joiner is not taken for the leaver")
