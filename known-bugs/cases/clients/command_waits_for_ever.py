"""With no --timeout, a command whose call is running never gives up while the node is current and makes no
blocks.

docs/api.md: it stops "by default after 2 minutes without progress". cli/src/send.rs counts every look at a
running or waiting call as progress. The lone producer's clock is set back an hour to stop the blocks. With
--control the command is a pending transfer.
"""

import time

from harness.addresses import someone
from harness.case import CONTROL, say, spawn, until, verdict, wait_for
from harness.faults import set_clock, with_clock
from harness.modules import SPIN, module
from harness.net import Net

net = Net(block_time="500ms", start=False)
set_clock(0, 3600)
net.start(0, *with_clock(0))
assert net.ready(0) == "ready"
contract = net.deploy(module(SPIN))
if not CONTROL:
    child = spawn(*net.command("contract", "call", contract, "main", "--max-units", 10**7))
    wait_for(lambda: net.get(f"/v1/accounts/{contract}").get("locked"))
set_clock(0, 0)
time.sleep(3)
if CONTROL:
    child = spawn(*net.command("transfer", someone("a"), 1))
height = net.height()
until(lambda: child.poll() is not None, 200)
say(
    "blocks made meanwhile:",
    net.height() - height,
    "; the command's status:",
    child.poll(),
    net.get("/v1/status").get("reason"),
)
assert net.height() == height, "the blocks did not stop"
verdict(child.poll() is None, "it still waits after 200 s without a block", "it gave up")
