"""An approval that its officer has revoked comes back, and one more officer then takes the action.

Officer A proposes new officers through a follower, which takes the call and goes down before it passes it on.
A runs the same command against another node, thinks again, and revokes: `proposals` lists nothing. The
follower restarts and forwards the first copy, which names the same basis, so A's approval is recorded again.
Officer B alone now replaces a 2-of-3 board with themselves. Payments are safe from this, since their attempts
share a nonce; `officers`, `move`, `import`, `recover` and `ballot open`/`close` take a random one. --control
leaves out the call that the follower holds.
"""

import time

from harness.addresses import sheet, someone
from harness.case import CONTROL, say, verdict
from harness.laggard import Laggard

link = Laggard()
net = link.net
treasury = net.treasury(sheet([("a", someone("a"), 1)]))["treasury"]
officers = net.board(treasury, 3, 2)
a, (b, b_address) = officers[0][0], officers[1]
handover = ("treasury", "officers", treasury, b_address, "--threshold", 1)
time.sleep(2)
if not CONTROL:
    held = net.run(*handover, "--timeout", "4s", key=a, api=link.api_that_cuts())
    assert "is unknown" in held.stderr, "the follower must hold the approval"
net.kill(1)
link.cut = False
proposal = net.json(*handover, key=a)["proposal"]
net.run("treasury", "revoke", treasury, proposal, key=a)
assert net.json("treasury", "proposals", treasury)["proposals"] == []
say("A's revoke is final, and no proposal is pending")
net.start(1)
say("the follower is back:", net.ready(1))
time.sleep(4)
net.run("treasury", "proposals", treasury)
say("B alone asks for the same:", net.json(*handover, key=b)["decision"])
now = net.json("treasury", "show", treasury)
verdict(
    now["officers"] == [b_address],
    "B is the only officer, by an approval that A had revoked",
    "the revoke held, and the board is as it was",
)
