"""The audit does not name a fund as `unchecked` when other code has emptied it.

docs/reference/audit.md: it cannot check a fund once that "has run other code than a treasury's", and "names
each such fund as `unchecked`". A board upgrades its fund to a module that pays everything to one account.
The audit lists the earlier dividend, finds no violation and names nothing, because it notes a fund only
when that emits an event named `Paid`. With --control the module emits one.
"""

from harness.addresses import someone
from harness.case import CONTROL, say, verdict
from harness.contracts import addresses, text
from harness.coop import Coop
from harness.modules import module, section
from harness.signing import COIN, le, sized

coop, friend = Coop(settings=["chain.archive=true"]), someone("friend")
net = coop.net
coop.do("dividend", 900, "--id", "q1")
PAID = "(call $event (i32.const 48) (i32.const 4) (i32.const 0) (i32.const 0))"
OTHER = module(f"""(memory 1) (data (i32.const 0) {addresses([friend])} {text(le(9100 * COIN, 16))} "Paid")
  (func (export "drain") {PAID * CONTROL} (call $transfer (i32.const 0) (i32.const 32)))""")
(net.dir / "other.wasm").write_bytes(OTHER + section("marrowgate.board", b"\1\4\0\1" + sized(b"o")))
net.run("contract", "upgrade", coop.at, net.dir / "other.wasm")
net.run("contract", "call", coop.at, "drain", "--input", "")
say("the fund holds", coop.coins(coop.at), "and the friend", coop.coins(friend))
assert coop.coins(friend) == 9100
audit = net.run("audit", "--genesis", net.dir / "genesis.json")
is_silent = audit.returncode == 0 and "unchecked" not in audit.stdout
verdict(is_silent, "the audit says nothing of a fund that other code has emptied", "the audit names the fund")
