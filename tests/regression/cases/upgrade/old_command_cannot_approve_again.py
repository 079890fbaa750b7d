"""On a chain of 0.4.0, an officer proposes a new key for a member, and revokes that. The chain moves to rules
5. The officer still has the commands of 0.4.0, and proposes the key again.

Every try fails and pays its fee. It says that the officer has revoked since they signed, which is false, and
does not say to upgrade. With --control the chain stays on rules 4.
"""

from harness.addresses import someone
from harness.case import CONTROL, fourth_release, verdict
from harness.coop import Coop
from harness.operating import change

coop = Coop(block_time="100ms", binary=fourth_release())
net, order = coop.net, ("replace-key", 1001, someone("heir"))
ann = net.board(coop.at, 2, 2)[0][0]
coop.do("revoke", coop.do(*order, key=ann)["proposal"], key=ann)
net.upgrade()
if not CONTROL:
    change(net, [0], "--rules", 5)
net.binary = fourth_release()
tries = [coop.run(*order, key=ann).stderr for _ in range(2)]
verdict(
    all("has revoked this order since they signed" in it for it in tries),
    "a new approval always fails as revoked",
    "no new approval is called revoked",
)
