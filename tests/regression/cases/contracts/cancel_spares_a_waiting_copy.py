"""An upgrade that its owner has cancelled lands all the same, if its late copy is already in the line.

The owner sends an upgrade twice, since she does not learn the fate of the first. The late copy arrives while
the second waits, and she then cancels the second. Only a copy that arrives after the cancel is judged by it.
With --control the copy arrives after the cancel.
"""

from harness.case import CONTROL, say, verdict, wait_for
from harness.contracts import deploy_all, upgrade
from harness.modules import SPIN, module
from harness.net import Net
from harness.signing import COIN, Account, Signed, call, cancel

net = Net()
owner = Account(net, 20_000 * COIN)
FIRST, MISTAKE = (module(f"(memory {it}) {SPIN}") for it in (1, 2))
(contract,) = deploy_all(owner, [FIRST], upgradable=True)


def send(signed: Signed, *states: str) -> Signed:
    owner.post([signed])
    wait_for(lambda: net.status(signed[0]) in states)
    return signed


lock = send(owner.sign(call(contract, "main", units=10**8)), "running")
expires = net.block(net.height())[1]["time"] + 30 * 86_400_000
held, again = (owner.sign(upgrade(contract, FIRST, MISTAKE), expires=expires) for _ in range(2))
send(again, "waiting")
# Under rules 6 the first fails on arrival, so only a copy that is signed now can wait too.
late = owner.sign(upgrade(contract, FIRST, MISTAKE), expires=expires)
if not CONTROL:
    send(held, "waiting", "failed")
    send(late, "waiting")
assert owner.do(cancel(again[1]["nonce"]))["status"] == "succeeded"
if CONTROL:
    send(late, "waiting", "failed")
owner.do(cancel(lock[1]["nonce"]))
say("the copies have", ends := [net.ended(it[0])["status"] for it in ([late] if CONTROL else [held, late])])
verdict("succeeded" in ends, "the upgrade that was cancelled has landed", "it stays cancelled")
