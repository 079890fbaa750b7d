"""Once rules 5 have undone an upgrade because its authority changed, `audit` fails the sound chain for good.

Anybody can cause that with a contract of their own. Its owner sends an upgrade with a long migration, and
hands the authority on while that runs. The upgrade is undone, as it should be. The audit runs it again in
one piece, where it lands, and reports a breach of P6. With --control the authority is handed on after the
upgrade.
"""

from harness.addresses import decode, someone
from harness.case import CONTROL, say, verdict, wait_for
from harness.contracts import deploy_all, upgrade
from harness.modules import module, section
from harness.net import Net
from harness.signing import COIN, Account

OLD = module("""(func (export "migrate") (local $n i32)
  (loop (br_if 0 (i32.lt_u (local.tee $n (i32.add (local.get $n) (i32.const 1))) (i32.const 10000000)))))""")

net = Net()
owner, heir = Account(net, 10 * COIN), someone("heir")
(contract,) = deploy_all(owner, [OLD], upgradable=True)
(id,) = owner.send(upgrade(contract, OLD, OLD + section("version", b"2"), "migrate", 10**6))
wait_for(lambda: net.status(id) == ("succeeded" if CONTROL else "running"))
fields = {"type": "set_authority", "contract": contract, "authority": heir}
assert owner.do((bytes([8]) + decode(contract) + b"\1" + decode(heir), fields))["status"] == "succeeded"
say("the upgrade:", net.ended(id)["status"], net.ended(id).get("failure"))
verdict(
    net.run("audit", "--genesis", net.dir / "genesis.json").returncode != 0,
    "the audit fails a sound chain",
    "the audit passes",
)
