"""An upgrade that waited during the move to rules 5, and is then cancelled, lands as a late copy.

The manual says that an upgrade fails on arrival if its sender has since cancelled one. But a cancel only
overwrites the note of the sender's latest upgrade, and rules 4 made no such note. With --control the chain
moves before the upgrade is sent.
"""

from harness.case import CONTROL, fourth_release, say, verdict, wait_for
from harness.changing import Changing
from harness.contracts import deploy_all, upgrade
from harness.modules import SPIN, module
from harness.signing import COIN, Account, Signed, call, cancel

net = Changing(1, binary=fourth_release())
net.upgrade()
owner = Account(net, 20_000 * COIN)
FIRST, MISTAKE = (module(f"(memory {it}) {SPIN}") for it in (1, 2))
(contract,) = deploy_all(owner, [FIRST], upgradable=True)


def send(signed: Signed, state: str) -> Signed:
    owner.post([signed])
    wait_for(lambda: net.status(signed[0]) == state)
    return signed


assert not CONTROL or net.change("--rules", "5")
lock = send(owner.sign(call(contract, "main", units=10**8)), "running")
expires = net.block(net.height())[1]["time"] + 30 * 86_400_000
late, again = (owner.sign(upgrade(contract, FIRST, MISTAKE), expires=expires) for _ in range(2))
send(again, "waiting")
assert CONTROL or net.change("--rules", "5", "--despite-upgrades")
assert net.reach(net.height() + 3)
for _, fields in (again, lock):
    assert owner.do(cancel(fields["nonce"]))["status"] == "succeeded"
ended = net.ended(owner.post([late])[0])
say("the late copy has", ended["status"], ended["failure"] or "")
verdict(ended["status"] == "succeeded", "the upgrade that was cancelled has landed", "it stays cancelled")
