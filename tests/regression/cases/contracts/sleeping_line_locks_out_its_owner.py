"""A stranger's upgrade freezes a contract that only reads the stranger's, and its authority can do nothing.

A vault names a stranger's price feed among its reads, and calls whichever token a depositor names. The
stranger begins an upgrade of the feed that never ends, and names the feed as their token. That call is
trusted, so the vault's whole line sleeps behind it: withdrawals, the board that goes first, and the upgrade
that would mend it. A stop finds nothing to end. --control leaves out the stranger's call of the vault.
"""

from harness.addresses import decode
from harness.case import CONTROL, say, verdict, wait_for
from harness.contracts import CALLABLE, deploy_all, upgrade
from harness.modules import SPIN, module, section
from harness.net import Net
from harness.signing import COIN, Account, call, deploy, le, sized

net = Net(block_time="100ms", sets=["block_units=3000", "max_live=10"])
owner, user, stranger = (Account(net, 200 * COIN) for _ in range(3))
FEED = module(SPIN) + CALLABLE
VAULT = module("""(memory 1) (data (i32.const 0) "nop") (func (export "withdraw")) (func (export "pause"))
  (func (export "seat") (call $storage_set (i32.const 1) (i32.const 1)
    (i32.const 64) (call $input (i32.const 64) (i32.const 64))))
  (func (export "deposit") (drop (call $input (i32.const 64) (i32.const 32)))
    (drop (call $call (i32.const 64) (i32.const 0) (i32.const 3) (i32.const 0) (i32.const 0)
      (i32.const 128) (i32.const 0) (i32.const 0))))""")
VAULT += section("marrowgate.board", b"\0\0\0\1" + sized(b"o"))
(feed,) = deploy_all(stranger, [FEED], upgradable=True)
body, fields = deploy(VAULT, [feed])
assert owner.do((bytes([48]) + body[1:], {**fields, "upgradable": True}))["status"] == "succeeded"
vault = owner.contract(0)
assert owner.do(call(vault, "seat", le(1, 4) + decode(owner.address) + b"\1"))["status"] == "succeeded"

(endless,) = stranger.send(upgrade(feed, FEED, FEED, "main", 10**8))
wait_for(lambda: net.status(endless) == "running")
if not CONTROL:
    (deposit,) = stranger.send(call(vault, "deposit", decode(feed)))
    wait_for(lambda: net.status(deposit) == "waiting")
ids = user.send(call(vault, "withdraw")) + owner.send(call(vault, "pause"))
ids += owner.send(upgrade(vault, VAULT, VAULT + section("mended", b"")))
assert net.reach(net.height() + 100)
states = [net.status(it) for it in ids]
say("100 blocks later a withdrawal, the board's call and the board's upgrade are:", *states)
verdict("waiting" in states, "a stranger has frozen the vault against its own board", "the vault went on")
