"""An officer who revokes another's order about an account is told "revoked", and it is then carried out.

Ann proposes to give a member's account to a wrong key. Bob sees that in `proposals`, and runs `revoke`. For a
payment that fails with "you have not approved this proposal". Here it prints "revoked", and exits with 0,
although Ann's approval stands. Cy's then carries it out. With --control Ann herself revokes.
"""

from harness.case import CONTROL, verdict
from harness.coop import Coop

coop = Coop()
(ann, _), (bob, _), (cy, _) = coop.net.board(coop.at, 3, 2)
proposal = coop.do("replace-key", 1001, coop.new_key("wrong")[1], key=ann)["proposal"]
revoked = coop.run("revoke", proposal, key=ann if CONTROL else bob)
coop.run("approve", proposal, key=cy)
keys = coop.net.get(f"/v1/accounts/{coop.account(1001)}/keys")["keys"]
verdict(revoked.returncode == 0 and keys, "it was called revoked, and was carried out", "the answer was true")
