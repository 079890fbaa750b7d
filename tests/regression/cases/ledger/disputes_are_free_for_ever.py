"""An account with no coins and an empty sponsor can send transactions without end, and pays for none.

One key asks to drop the other, which objects, and both end the dispute. Each step is free, and the
four lead back to the start. Each may open a new word of nonces, which every node stores for good. Anybody can
make a treasury with as many such accounts as they like. With --control it takes its request back instead.
"""

import itertools

from harness.addresses import decode
from harness.case import CONTROL, say, verdict
from harness.membership import Key, Member, cooperative, drop_key
from harness.net import Net
from harness.signing import Action, submit


def change(tag: int, name: str, **key: str) -> Action:
    body = bytes([17, tag]) + b"".join(map(decode, key.values()))
    return body, {"type": "keys", "change": {"type": name, **key}}


net = Net()
treasury = cooperative(net, 1)
member, other = Member(net, treasury, 1), Key(net)
net.json("--account", member.account, "account", "add-key", other.address, key=member.key.file)
net.json("treasury", "take-back", treasury, "--sponsor")
end = change(6, "end_dispute")
back = [(other, change(3, "object")), (other, end), (member.key, end)]
if CONTROL:
    back = [(member.key, change(5, "keep", key=other.address))]
free = 0
for key, action in itertools.islice(itertools.cycle([(member.key, drop_key(other.address)), *back]), 24):
    ends = [net.ended(id) for id in submit(net, 0, [member.sign(action, (free + 1) << 40, key)])]
    if [(it["status"], it["fee"]) for it in ends] != [("succeeded", "0")]:
        break
    free += 1
say(free, "transactions were free, each in a new word of nonces")
verdict(free == 24, "an account with no money fills blocks and the state for free", "what is free has an end")
