"""A late copy of an upgrade lands after its replacement has failed, if that had no expiry.

The manual says that an upgrade with no expiry counts as signed when it arrives, and that an earlier one fails
if its sender has since sent another, even one that failed. But only a dated upgrade is noted. Programs may
leave the expiry out, as `contract upgrade` of 0.4.0 does. With --control the replacement is dated.
"""

from harness.case import CONTROL, say, verdict
from harness.contracts import deploy_all, upgrade
from harness.modules import SPIN, module
from harness.net import Net
from harness.signing import COIN, Account

net = Net()
owner = Account(net, 2000 * COIN)
FIRST, MISTAKE, CORRECTION = (module(f"(memory {it}) {SPIN}") for it in (1, 2, 3))
(contract,) = deploy_all(owner, [FIRST], upgradable=True)


def date() -> int:
    assert net.reach(net.height() + 2)
    return int(net.block(net.height())[1]["time"]) + 30 * 86_400_000


late = owner.sign(upgrade(contract, FIRST, MISTAKE), expires=date())
expires = date()
correction = owner.sign(upgrade(contract, FIRST, CORRECTION, "main"), expires=expires if CONTROL else None)
assert net.ended(owner.post([correction])[0])["status"] == "failed"
ended = net.ended(owner.post([late])[0])
say("the late copy has", ended["status"], ended["failure"] or "")
verdict(ended["status"] == "succeeded", "an upgrade that was replaced has landed", "it is overtaken")
