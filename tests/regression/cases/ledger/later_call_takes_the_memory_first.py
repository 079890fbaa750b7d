"""A call that waits for large memory loses its turn whenever an ordinary call has locked its contract.

A locked line is in no queue. So if the pool frees up during that lock, a later call gets the memory, and the
earlier one goes on waiting. --control leaves the contract unlocked.
"""

from harness.case import CONTROL, say, verdict, wait_for
from harness.contracts import deploy_all, with_memory
from harness.modules import SPIN, module
from harness.net import Net
from harness.signing import COIN, Account, Signed, call, cancel

net = Net()
user = Account(net, 2000 * COIN)
first, second, *others = deploy_all(user, [module(SPIN)] * 10)


def send(contract: str, mib: int, status: str) -> Signed:
    signed = user.sign(with_memory(call(contract, "main", units=10**8), mib))
    user.post([signed])
    wait_for(lambda: net.status(signed[0]) == status)
    return signed


holders = [send(it, 128, "running") for it in others]
earlier, later = send(first, 128, "waiting")[0], send(second, 128, "waiting")[0]
for _, it in holders[:1] + ([] if CONTROL else [send(first, 2, "running")]):
    net.reach(user.do(cancel(it["nonce"]))["ended_height"] + 5)
say(f"the earlier call is {net.status(earlier)}, and the later one is {net.status(later)}")
verdict(net.status(earlier) == "waiting", "a later call got the memory first", "memory went in order")
