"""After a halt a follower never returns to its producer, if a nearer seed of its own has no blocks.

Since F293 a follower that has long had no upstream dials all its seeds at once, and asks the first to
answer. A dial that ends while it awaits that answer is not followed up, and the link is closed as unused
before the next turn. So a seed that is a little nearer takes every turn. The producer, 50 ms away, is down
for 20 s. Another follower, 40 ms away, stays cut off. With --control the producer is the nearer.
"""

import re
import time

from harness.case import CONTROL, say, until, verdict
from harness.faults import as_group, nft
from harness.laggard import Relay
from harness.net import Net

net = Net(1, 2, block_time="4s", start=False)
ports = [
    Relay(lambda: net.port + 1, 0.03 if CONTROL else 0.05).port,
    Relay(lambda: net.port + 3, 0.04).port,
    net.port + 5,
]
for i, port in enumerate(ports):
    file, seeds = net.home(i) / "settings.toml", [f"127.0.0.1:{it}" for it in ports[:i]]
    text = re.sub(r"(?m)^#? ?advertise = .*\n", "", file.read_text())
    text = text.replace("[peers]\n", f'[peers]\nadvertise = "127.0.0.1:{port}"\n')
    file.write_text(re.sub(r"(?ms)^seeds = \[.*?\]", f"seeds = {seeds}", text))
    net.start(i, *as_group(i))
assert all(net.reach(1, i) for i in range(3))
net.kill(0)
nft([f"meta skgid 40001 tcp dport {it} reject with tcp reset" for it in (ports[0], ports[2], net.port + 1)])
time.sleep(20)
height = net.height(2)
net.start(0)
assert net.ready(0) == "ready"
began = time.time()
is_back = until(lambda: net.height(2) > height, 90)
say(f"{time.time() - began:.0f} s after the producer was ready:", net.states())
verdict(not is_back, "the follower has not come back in 90 s", "the follower came back")
