"""A deployer who has given up a contract's authority for good can still freeze it, and nobody can end that.

A vault calls whichever token a depositor names, and its deployer has given the authority to nobody. Later
the deployer begins an endless upgrade of a new token, gives that authority to nobody too, and deposits the
token. Both now have the same deployer and the same deciders, namely none, so the call is trusted and the
vault's whole line sleeps behind it. With --control the deployer keeps the token's authority.
"""

from harness.addresses import decode
from harness.case import CONTROL, say, verdict, wait_for
from harness.contracts import CALLABLE, deploy_all, upgrade
from harness.modules import SPIN, module
from harness.net import Net
from harness.signing import COIN, Account, Action, call

net = Net(block_time="100ms", sets=["block_units=3000", "max_live=10"])
deployer, user = (Account(net, 200 * COIN) for _ in range(2))
TOKEN = module(SPIN) + CALLABLE
# It is callable, so that no call can lock it, not even its deployer's.
VAULT = module("""(memory 1) (data (i32.const 0) "nop") (func (export "withdraw"))
  (func (export "deposit") (drop (call $input (i32.const 64) (i32.const 32)))
    (drop (call $call (i32.const 64) (i32.const 0) (i32.const 3) (i32.const 0) (i32.const 0)
      (i32.const 128) (i32.const 0) (i32.const 0))))""")
VAULT += CALLABLE


def give_up(contract: str) -> Action:
    return b"\x08" + decode(contract) + b"\0", {
        "type": "set_authority",
        "contract": contract,
        "authority": None,
    }


vault = deployer.deploy(VAULT)
assert deployer.do(give_up(vault))["status"] == "succeeded"
(token,) = deploy_all(deployer, [TOKEN], upgradable=True)
(endless,) = deployer.send(upgrade(token, TOKEN, TOKEN, "main", 10**8))
wait_for(lambda: net.status(endless) == "running")
if not CONTROL:
    assert deployer.do(give_up(token))["status"] == "succeeded"
(deposit,) = deployer.send(call(vault, "deposit", decode(token)))
wait_for(lambda: net.status(deposit) == "waiting")
(withdrawal,) = user.send(call(vault, "withdraw"))
assert net.reach(net.height() + 100)
say("100 blocks later:", net.get(f"/v1/transactions/{withdrawal}")["waiting"] or net.status(withdrawal))
verdict(net.status(withdrawal) == "waiting", "the former authority has frozen the vault", "the vault went on")
