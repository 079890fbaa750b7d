"""A tipped call that cannot start pays for its module's size, and its simulation leaves that out.

With --control it has no tip.
"""

from harness.case import CONTROL, verdict
from harness.loopback import http
from harness.modules import SPIN, module, section
from harness.net import Net
from harness.signing import COIN, Account, call

net, tip = Net(), 0 if CONTROL else COIN
owner = Account(net, 1000 * COIN)
contract = owner.deploy(module(SPIN) + section("padding", bytes(200_000)))
request = {"method": "absent", "input": "", "tip": str(tip), "max_units": "100"}
simulated = http(f"{net.api(0)}/v1/contracts/{contract}/simulate", request)[1]["fee"]
paid = owner.do(call(contract, "absent", units=100, tip=tip))["fee"]
verdict(simulated != paid, f"the simulation gave a fee of {simulated}, and the call paid {paid}")
