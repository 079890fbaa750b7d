"""Behind a round-robin balancer of sound nodes, the treasury's commands with `--wait none` fail.

The call is accepted, and is made a moment later. But the command then asks for its status, the balancer
gives that to the next node, and only the first knows a pending transaction. It says that "the node no longer
knows it" and that the outcome is unknown. `transfer --wait none` allows for this. With --control the
balancer has one node.
"""

from harness.addresses import sheet
from harness.balancer import balancer
from harness.case import CONTROL, say, verdict, wait_for
from harness.net import Net, ballot

net = Net(4, block_time="2s")
key, member = net.user()
treasury = net.treasury(sheet([("ann", member, 1)]))["treasury"]
net.json(*ballot(treasury, "open", "agm", "Merge?"))
api = balancer(f"127.0.0.1:{net.port + 2 * i}" for i in range(1 if CONTROL else 4))
hasty = ("--wait", "none")
runs = [net.run(*ballot(treasury, "vote", "agm", "yes", *hasty), key=key, api=api)]
runs += [net.run("treasury", "dividend", treasury, 10, "--id", f"Q{i}", *hasty, api=api) for i in range(4)]
wait_for(lambda: len(net.json("treasury", "show", treasury)["dividends"]) == 4, what="every dividend")
say("all four dividends are paid")
failed = sum("no longer knows it" in it.stderr for it in runs)
verdict(failed, f"{failed} of 5 accepted calls were reported as lost", "each was reported as pending")
