"""The clerk enters 80 shares for Ada by mistake, which becomes a proposal, and then enters her true 10. The
command says that the register is as asked, and names no proposal to revoke. The board approves what waits,
and Ada has 80. With --control an officer does the same, and is told to revoke it.
"""

from harness.case import CONTROL, say, verdict
from harness.coop import Coop, file

coop = Coop()
clerk, address = coop.net.officer()
coop.do("appoint", address, "--clerk")
(ann, _), (bob, _) = coop.net.board(coop.at, 2, 2)
author = ann if CONTROL else clerk

mistake = coop.do("import", file("wrong.csv", "member,shares\n1001,80\n"), "--changes", key=author)[
    "proposal"
]
corrected = coop.run("import", file("right.csv", "member,shares\n1001,10\n"), "--changes", key=author)
if mistake in corrected.stderr + corrected.stdout:
    coop.do("revoke", mistake, key=author)
for officer in (ann, bob):
    for it in coop.do("proposals")["proposals"]:
        coop.do("approve", it["proposal"], "--yes", key=officer)
shares = coop.do("statement", 1001)["shares"]
say("Ada has", shares, "shares")
verdict(shares != "10", "a mistake lands after its correction has succeeded", "the mistake is named, or gone")
