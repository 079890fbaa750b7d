"""When the chain halts twice, a member's objection is accepted in the second halt, and they lose the account.

A halt is to extend the delay of a change of keys if that ends during it. `Keyring::is_due` in
crates/ledger/src/world/keyrings.rs looks only for the halt in which the *first* date fell. Here the board
replaces a member's key, and the chain stops shortly before that is due. It returns for a moment, and stops
again. The member objects then, with most of the extension left. The first block after that halt gives the
account to the new key, and denies the objection.

With --control the chain does not return in between, so that there is one halt of the same length.
"""

import signal
import time

from harness.case import CONTROL, say, until, verdict, wait_for
from harness.membership import Key, Member, cooperative
from harness.net import Net
from harness.signing import store

net = Net(2)
treasury = cooperative(net, 3)
member = Member(net, treasury, 1, "--delay", "10s")
keys = f"/v1/accounts/{member.account}/keys"
net.json("treasury", "replace-key", treasury, 1, Key(net).address)

net.signal(signal.SIGSTOP, 1)
time.sleep(12)
if not CONTROL:
    height = net.height()
    net.signal(signal.SIGCONT, 1)
    wait_for(lambda: net.height() > height + 1)
    net.signal(signal.SIGSTOP, 1)
    say(f"the chain has made {net.height() - height} blocks, and halts again")

objection = member.sign((b"\x11\3", {"type": "keys", "change": {"type": "object"}}))
assert until(lambda: store(net, 0, [objection]), 5)
say("the objection is accepted, and the account has", until(lambda: net.get(keys).get("waiting"), 5))
time.sleep(12)
net.signal(signal.SIGCONT, 1)
ended = net.ended(objection[0])
say("it has", ended["status"], ended["failure"] or "")
verdict(
    member.key.address not in net.get(keys)["keys"],
    "the delay ran out in a halt, and the member lost the account though they had objected",
    "the objection stopped the change",
)
