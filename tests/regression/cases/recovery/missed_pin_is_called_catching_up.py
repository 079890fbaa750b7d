"""A node that will never serve, since its chain lacks the trusted committee, says that it is catching up.

Its operator has mistyped the hash, or its peers show a false chain. Only its log says so, and `status` tells
them to wait for a block that it has already. With --control the hash is right.
"""

from harness.case import CONTROL, verdict, wait_for
from harness.net import Net

net = Net()
pin = net.get("/v1/chain")["committee"] if CONTROL else "ab" * 32
new = net.join(net.port + 1, f'chain.committee="{pin}"')
wait_for(lambda: "never had committee" in net.whole_log(new) or net.get("/v1/status", new).get("ready"))
shown = net.run("status", api=net.api(new)).stdout
verdict("catching up" in shown, "it says that it is catching up", "it does not say that it is behind")
