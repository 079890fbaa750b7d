"""A joiner whose row says `new` is merged with the member who has that id, and is given her money.

The registrar enters Zoe with 25 shares and writes `new`, which by the manual "says that [the id] is a new
person". By a slip, or because Ada is leaving, Zoe gets Ada's id 1001. With an address of her own that row
would be refused without --same-people. With `new` it is taken unasked as a change of Ada's shares. The next
step of the manual invites the joiner, whose link then opens Ada's account, with Ada's dividend in it. With
--control Zoe gets a free id.
"""

from harness.case import CONTROL, verdict
from harness.coop import Coop, file

coop = Coop()
coop.do("dividend", 1800, "--id", "dividend-2026")
adas, zoe = coop.account(1001), 1004 if CONTROL else 1001
registrar, address = coop.net.officer()
coop.do("appoint", address, "--registrar", "--changes-a-day", 100, "--shares-a-day", 5000)

today = file("today.csv", f"member,shares,address\n{zoe},25,new\n")
if coop.run("import", today, "--changes", key=registrar).returncode:
    verdict(False, "the row is refused")
key, zoes = coop.join(zoe, "zoe")
spent = coop.net.run("transfer", coop.net.address(), 600, "--account", zoes, key=key)
verdict(
    zoes == adas and not spent.returncode,
    "the joiner who was marked `new` has spent another member's dividend",
    "the joiner has an account of her own",
)
