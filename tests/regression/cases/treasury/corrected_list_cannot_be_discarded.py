"""A mistaken list stays for good as "unpaid" once its correction has been paid under the same id.

The clerk proposes a list, sees a mistake, and proposes the corrected one with the same --id. The board
approves that. `show` then lists the id both as paid and as an unpaid list. `discard` says to revoke its
proposal first, but names none, and `proposals` hides it because its id is taken. With --control the clerk
has revoked it in time.
"""

from harness.case import CONTROL, verdict
from harness.coop import Coop, file

coop = Coop()
clerk, address = coop.net.officer()
coop.do("appoint", address, "--clerk")


def propose(member: int) -> str:
    rows = file("refunds.csv", f"member,amount\n{member},50\n")
    return str(coop.do("pay", rows, "--id", "refund", "--rows", 1, "--total", 50, key=clerk)["proposal"])


wrong, right = propose(1001), propose(1002)
if CONTROL:
    coop.do("revoke", wrong, key=clerk)
coop.do("approve", right)
discarded = coop.run("discard", "--id", "refund", key=clerk)
said = discarded.stderr + coop.run("proposals").stdout
verdict(
    coop.do("show")["unpaid_lists"] and wrong not in said,
    "the mistaken list cannot be discarded until a proposal is revoked that nothing lists",
    "the mistaken list can be discarded",
)
