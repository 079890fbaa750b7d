"""`chain propose --rules 5` moves a chain while an upgrade is open that the move gets wrong.

One upgrade waits behind a long call, and then a callable contract's migration runs. The move must be refused
during each, and go through once both have ended, whatever other calls wait. With --control there is neither.
"""

from harness.case import CONTROL, fourth_release, verdict, wait_for
from harness.changing import Changing
from harness.contracts import CALLABLE, deploy_all, upgrade
from harness.modules import SPIN, module
from harness.signing import COIN, Account, Action, call, cancel

net = Changing(1, binary=fourth_release())
net.upgrade()
owner, PLAIN = Account(net, 20_000 * COIN), module(SPIN)
plain, token = deploy_all(owner, [PLAIN, PLAIN + CALLABLE], upgradable=True)


def begin(action: Action, state: str) -> Action:
    """Gives its cancel."""
    signed = owner.sign(action)
    owner.post([signed])
    wait_for(lambda: net.status(signed[0]) == state)
    return cancel(signed[1]["nonce"])


begin(call(plain, "main", units=10**8), "running")
begin(call(plain, "main"), "waiting")
waiting = upgrade(plain, PLAIN, PLAIN), "waiting"
running = upgrade(token, PLAIN + CALLABLE, PLAIN + CALLABLE, "main", 10**8), "running"
for action, state in () if CONTROL else (waiting, running):
    end = begin(action, state)
    done = net.run("chain", "propose", "--rules", 5, key=net.home(0) / "key.json")
    if done.returncode == 0:
        verdict(True, f"the chain moved although an upgrade is {state}")
    assert "--despite-upgrades" in done.stderr
    owner.do(end)
assert net.change("--rules", "5"), "nothing is in the way now"
verdict(False, "", "the move waited for the upgrades")
