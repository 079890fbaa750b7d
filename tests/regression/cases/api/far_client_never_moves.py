"""A Rust client or command that is far from its nodes never leaves a dead one.

It moves only to a node whose /v1/health answers in 700 ms on a new connection, which over HTTPS is three
round trips of 250 ms. Here a relay delays each reply by those 750 ms. With --control it delays them by 100
ms.
"""

from harness.case import CONTROL, verdict
from harness.laggard import Relay
from harness.net import Net

net = Net()
far = f"http://127.0.0.1:{Relay(lambda: net.port, 0.1 if CONTROL else 0.75).port}"
net.json("balance", api=far)
done = net.run("balance", api=f"http://127.0.0.1:{net.port + 2},{far}")
verdict(done.returncode, "the client never moved to its healthy second node", "it moved")
