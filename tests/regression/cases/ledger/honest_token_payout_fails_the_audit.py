"""`audit` finds an honest chain in violation of P6 for ever, after one ordinary call of a token's issuer.

The call mints a welcome bonus for 400 new members, and then goes through the token's holders to mint their
interest. It succeeds, with the units that its simulation gave. Every later audit of the chain exits with an
error, and says that the call "ends otherwise in one piece". With --control the bonus is for 400 of those who
hold the token already.

Promise: the audit reports violations only of a dishonest node or a wrong ledger (reference/audit.md).

Cause: `Reruns::follow` (crates/audit/src/rerun.rs) runs the call again on the state after its first block, if
it came last there. But that state has the layer in which the call's own first run has staged over 256
credits. `token_next` (`Holders::next_account` in crates/ledger/src/world/tokens/holders.rs) lists the payees
of staged layers too, with a balance of 0, so the second run passes accounts that the real one never saw, and
takes more units.
"""

from harness.case import CONTROL, say, verdict
from harness.modules import HOST, module
from harness.net import Net
from harness.signing import COIN, Account, call, le

HOST.update(token_mint=(2, 0), token_next=(3, 1), mul_div=(4, 0))
net = Net()
issuer = Account(net, 100 * COIN)
token = issuer.deploy(
    module("""(memory (export "memory") 1)
  (func $welcome (local $left i32)
    (drop (call $input (i32.const 200) (i32.const 8)))
    (i64.store (i32.const 400) (i64.const 1000000))
    (local.set $left (i32.load (i32.const 204)))
    (loop $members
      (i32.store (i32.const 300) (i32.add (i32.load (i32.const 200)) (local.get $left)))
      (call $token_mint (i32.const 300) (i32.const 400))
      (br_if $members (local.tee $left (i32.sub (local.get $left) (i32.const 1))))))
  (func (export "welcome") (call $welcome))
  (func (export "close_year")
    (call $context (i32.const 0))
    (call $welcome)
    (block $done (loop $holders
      (br_if $done (i32.eqz (call $token_next (i32.const 32) (i32.const 500) (i32.const 600))))
      (i64.store (i32.const 600) (i64.div_u (i64.load (i32.const 600)) (i64.const 20)))
      (call $token_mint (i32.const 501) (i32.const 600))
      (br $holders))))""")
)
assert issuer.do(call(token, "welcome", le(0, 4) + le(500, 4), units=50_000))["status"] == "succeeded"
assert net.run("audit", "--genesis", net.dir / "genesis.json").returncode == 0

data = le(0 if CONTROL else 1000, 4) + le(400, 4)
simulated = net.json("contract", "simulate", token, "close_year", "--input", data.hex())
done = issuer.do(call(token, "close_year", data, units=50_000))
assert done["status"] == "succeeded", done
say("the simulation took", simulated["units"], "units, and the call:", done)
audit = net.run("audit", "--genesis", net.dir / "genesis.json")
verdict(audit.returncode, "the audit of an honest chain fails", "the audit passes")
