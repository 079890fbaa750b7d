"""Ada's id is corrected from 1001 to 1010. Her notice of leaving has the old number, by which `statement` and
`pay` still know her. The registrar enters `1001,remove`. The command succeeds and calls that done already,
but she stays a member, and is paid the next dividend. With --control the row has her new id.
"""

from harness.case import CONTROL, say, verdict
from harness.coop import Coop, file

coop = Coop()
adas = coop.account(1001)
coop.do("rename", 1001, 1010)
june = file("june.csv", f"member,shares\n{1010 if CONTROL else 1001},remove\n")
removed = coop.run("import", june, "--changes")
coop.do("dividend", 1800, "--id", "dividend-2027")
say("Ada has", coop.coins(adas))
verdict(
    removed.returncode == 0 and coop.coins(adas),
    "a member whose removal succeeded is paid a dividend",
    "she is removed, or the row is refused",
)
