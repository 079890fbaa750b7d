"""A command that starts while the node behind nginx restarts fails after one second, and not after 30.

nginx answers 502 meanwhile. A command's first request has a patience of 1 s, to report a wrong address, and
only a gateway's 429 and 503 are excepted. The TypeScript client sits the same restart out. With --control
nginx answers 503.
"""

import threading

from harness.addresses import someone
from harness.balancer import balancer
from harness.case import CONTROL, say, verdict
from harness.net import Net
from harness.scripting import in_node

net = Net()
as_503 = "error_page 502 = @down; } location @down { return 503;"
front = balancer([net.api(0)[7:]], as_503 if CONTROL else "")


def restart() -> None:
    net.stop(0)
    timer = threading.Timer(3, net.start, (0,))
    timer.daemon = True
    timer.start()


restart()
say(
    "the TypeScript client gets",
    in_node("return await new Client(api).account(me);", api=front, me=net.address()),
)
restart()
done = net.run("transfer", someone("shop"), 5, "--timeout", "10m", api=front)
verdict(done.returncode, "the command gave up at once", "the command sat the restart out")
