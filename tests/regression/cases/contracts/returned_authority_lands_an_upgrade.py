"""An owner hands a contract on while their upgrade runs, and the heir hands it back. Two terms have ended, so
the upgrade must be undone, and the audit must pass. With --control the heir keeps the authority.
"""

from harness.addresses import decode
from harness.case import CONTROL, say, verdict
from harness.contracts import deploy_all, upgrade
from harness.modules import module, section
from harness.net import Net
from harness.signing import COIN, Account, Action

LOOP = """(local $n i32)
  (loop (br_if 0 (i32.lt_u (local.tee $n (i32.add (local.get $n) (i32.const 1))) (i32.const 10000000))))"""
OLD = module(f'(func (export "migrate") {LOOP}) (func (export "trap") {LOOP} unreachable)')


def hand(contract: str, to: Account) -> Action:
    fields = {"type": "set_authority", "contract": contract, "authority": to.address}
    return bytes([8]) + decode(contract) + b"\1" + decode(to.address), fields


net = Net()
owner, heir = Account(net, 10 * COIN), Account(net, 10 * COIN)
for contract, method in zip(deploy_all(owner, [OLD, OLD], upgradable=True), ("trap", "migrate"), strict=True):
    action = upgrade(contract, OLD, OLD + section("version", b"2"), method, 10**6)
    id, handed = owner.send(action, hand(contract, heir))
    assert net.ended(handed)["status"] == "succeeded"
    assert CONTROL or heir.do(hand(contract, owner))["status"] == "succeeded"
    assert net.status(id) == "running"
    say("the upgrade:", net.ended(id)["status"], net.ended(id).get("failure"))
assert net.run("audit", "--genesis", net.dir / "genesis.json").returncode == 0
verdict(net.status(id) == "succeeded", "an upgrade landed after its term had ended", "it was undone")
