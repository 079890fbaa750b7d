"""The audit fails a sound chain for ever, if an emergency restart has ended an epoch that had no block.

Five producers change the price, and all lose power just after that is final. Two never come back, and the
other three restart the chain without them. The restart's block then begins both epochs, as the design
intends. Nodes and proofs follow that, but the audit knows no committee of the epoch between, stops there, and
says that the node may show a false chain. With --control the power fails one block later.
"""

from harness.case import CONTROL, say, verdict
from harness.changing import Changing

net, stayers = Changing(5, block_time="2s"), [0, 1, 2]
net.lose_power_in_a_change(blocks_later=CONTROL)
hash = net.restart_without(stayers, 3, 4, drops_change=True)["committee"]
for i in stayers:
    net.start(i)
assert net.ready(0) == "ready" and net.reach(net.height() + 3)
say("the chain goes on in epoch", net.chain()["epoch"])
trust = ("--genesis", net.genesis, "--committee", hash)
assert net.run("balance", *trust).returncode == 0
verdict(net.run("audit", *trust).returncode, "the audit fails a sound chain", "the audit passes")
