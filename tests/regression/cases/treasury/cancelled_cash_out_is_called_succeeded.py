"""Asking again for a cash-out that was cancelled reports success, and asks for nothing.

Ada asks with `--id may`, as the manual shows. The clerk lacks her bank details, and cancels the request.
She hands those in, and runs her command again, since "a name whose payment failed or was cancelled can be
used again". It says "succeeded" and "sent before", and nothing of the cancel, so she waits for a payment
that no run will hold. The console says in this case that the bank will not pay it. With --control the
request has not been cancelled.
"""

from harness.case import CONTROL, verdict
from harness.coop import Coop

coop = Coop()
coop.do("dividend", 1800, "--id", "dividend-2026")
coop.do("bank offer", "--currency", "EUR")
ada, adas = coop.join(1001)
asking = ("cash-out", "84.20", "--id", "may", "--account", adas)
coop.do(*asking, key=ada)
if not CONTROL:
    coop.do("cash-out", "--cancel", coop.table("bank list")[0]["reference"])

again = coop.run(*asking, key=ada)
waits = any(it["stage"] == "asked" for it in coop.table("bank list"))
verdict(
    not (waits or again.returncode or "cancelled" in again.stdout + again.stderr),
    "the command reports success, but its request was cancelled and none waits",
    "a request waits, or the command says why not",
)
