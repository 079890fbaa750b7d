"""A member who runs `claim` again is told that their account was claimed already, and the command fails.

Their first `claim` was interrupted after it had sent. The second, with the same link and key, signs another
transaction, which the block denies since the first has won. The account is theirs, but the words send them to
the board as if a stranger had it. With --control the first has reached a block before the second begins.
"""

import subprocess

from harness.case import CONTROL, capture, spawn, verdict, wait_for
from harness.members import cooperative, link, new_key
from harness.net import Net

net = Net(block_time="2s")
invitation = link(net, cooperative(net), 1001)
key, address = new_key(net, "member.json")
net.reach(net.height() + 1)
first = spawn(*net.command("claim", invitation, key=key), stderr=subprocess.PIPE, text=True)
assert first.stderr
id = capture(r"([0-9a-f]{64})", first.stderr.readline())
wait_for(lambda: net.status(id))
first.kill()
if CONTROL:
    net.ended(id)
again = net.run("claim", invitation, key=key)
account = net.ended(id)["sender"]
assert net.get(f"/v1/accounts/{account}/keys")["keys"] == [address]
verdict(
    again.returncode != 0,
    "the account has this very key, and `claim` fails as if another had used the link",
    "`claim` says that the account is theirs",
)
