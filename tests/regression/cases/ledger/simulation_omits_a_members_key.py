"""A simulation gives a member a lower fee than their call then pays.

Its `fee` is to leave out only the price of a new nonce word. But `size_units` in
crates/ledger/src/query/simulation.rs measures a transaction with no `key`, which every member's must have. So
it is 8 units short, and a member who holds just the simulated fee cannot pay.

With --control the caller is a key's own account.
"""

from harness.case import CONTROL, verdict
from harness.loopback import http
from harness.membership import Member, cooperative
from harness.modules import SPIN, module
from harness.net import Net
from harness.signing import COIN, Account, call, submit

net = Net()
contract = net.deploy(module(SPIN))
caller = Account(net, COIN) if CONTROL else Member(net, cooperative(net, 3), 1)
signed = caller.sign(call(contract, "nop"))
request = {"method": "nop", "input": "", "caller": signed[1]["sender"]}
simulated = http(f"{net.api(0)}/v1/contracts/{contract}/simulate", request)[1]["fee"]
assert submit(net, 0, [signed])
paid = net.ended(signed[0])["fee"]
verdict(simulated != paid, f"the simulation gives a fee of {simulated}, and the call pays {paid}")
