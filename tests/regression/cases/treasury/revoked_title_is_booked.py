"""The books give a payment the title of a proposal that was revoked.

Ann proposes a withdrawal with a wrong title, and revokes it. Both officers then make the payment with no
title. It is booked for good under the wrong one. With --control her first proposal has no title.
"""

from harness.case import CONTROL, say, verdict
from harness.coop import Coop

coop = Coop(settings=["chain.archive=true"])
(ann, _), (bob, _), (_key, payee) = coop.net.board(coop.at, 3, 2)
payment, title = ("withdraw", payee, 700, "--id", "2027-31"), () if CONTROL else ("--title", "Loan to Carol")
coop.do("revoke", coop.do(*payment, *title, key=ann)["proposal"], key=ann)
for officer in ann, bob:
    coop.run(*payment, key=officer)
[line] = [it for it in coop.table("books") if it["kind"] == "withdrawal"]
say("the books call it", repr(line["title"]))
verdict(line["title"], "the books have a revoked proposal's title", "the payment has no title")
