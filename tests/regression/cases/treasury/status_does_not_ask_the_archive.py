"""A till names an ordinary node and an archive in `--api`. The manual says that if a node lacks the history
that a read needs, the others are asked. But `status` of an old payment says "ask an archive", and the rerun
of that payment says that "a node with an older history knows". With --control the archive is named first.
"""

from harness.addresses import someone
from harness.case import CONTROL, verdict, wait_for
from harness.net import Net

net = Net(1, 1, block_time="30ms", settings=["chain.keep_blocks=16"], start=False)
net.set(0, "archive", "false")
net.set(1, "archive", "true")
net.up()
payment = ("transfer", someone("shop"), 5, "--id", "invoice-1")
paid = net.json(*payment)
wait_for(lambda: net.get("/v1/status").get("first_height", 0) > paid["ended_height"] + 64, 120)

api = net.api(1, 0) if CONTROL else net.api(0, 1)
failed = [it[0] for it in (("status", paid["id"]), payment) if net.run(*it, api=api).returncode]
verdict(failed, f"{failed} did not ask the archive that they were given", "the archive was asked")
