"""For under a coin, a stranger makes every later audit of the chain crash.

The audit believes an event named `Paid` if its contract has the fund's code at the end of the block. A
stranger's long call announces a dividend to 2^60 members, and an upgrade to the fund's code waits behind it.
The audit then reserves room for that many members. --control upgrades in a later block.
"""

from harness.case import CONTROL, ROOT, say, verdict, wait_for
from harness.contracts import text, upgrade
from harness.modules import module
from harness.net import Net
from harness.signing import COIN, Account, call, deploy, le, sized

REGISTER, FUND = ((ROOT / f"crates/treasury/wasm/{it}.wasm").read_bytes() for it in ("register", "fund"))
PAID = sized(b"d") + bytes(1 + 16 + 16) + le(2**60, 8) + bytes(16 + 8 + 8)
CODE = module(f"""(memory 1) (data (i32.const 0) "Paid" {text(PAID)})
  (func (export "say") (local $i i32) (loop $again
    (br_if $again (i32.lt_u (local.tee $i (i32.add (local.get $i) (i32.const 1))) (i32.const 7000000))))
    (call $event (i32.const 0) (i32.const 4) (i32.const 4) (i32.const {len(PAID)})))""")

net = Net()
stranger = Account(net, COIN)
body, fields = deploy(CODE, [stranger.deploy(REGISTER)])
contract = stranger.do((bytes([48]) + body[1:], {**fields, "upgradable": True}))["contract"]
(said,) = stranger.send(call(contract, "say", units=200_000))
wait_for(lambda: net.status(said) == ("succeeded" if CONTROL else "running"))
ended = [stranger.do(upgrade(contract, CODE, FUND)), net.ended(said)]
say("the upgrade and the call:", [(it["status"], it["ended_height"]) for it in ended])
audit = net.run("audit", "--genesis", net.dir / "genesis.json")
verdict(audit.returncode, "the audit of a sound chain fails", "the audit passes")
