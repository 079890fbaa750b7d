"""With a small window and no archive, no node can say whether an old transaction succeeded.

With --control the producer is an archive.
"""

from harness.addresses import someone
from harness.case import CONTROL, until, verdict
from harness.loopback import http
from harness.net import Net

net = Net(block_time="30ms", settings=[f"chain.archive={str(CONTROL).lower()}", "chain.keep_blocks=16"])
paid = net.json("transfer", someone("payee"), 5)
assert net.reach(paid["ended_height"] + 200)
is_unknown = until(lambda: http(f"{net.api(0)}/v1/transactions/{paid['id']}")[0] in (404, 410), 20)
verdict(is_unknown, "the only node does not know a transfer that it made final", "it knows the transfer")
