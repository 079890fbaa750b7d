"""A token's life, which uses each of its actions and host functions, and a view that goes long."""

from harness.addresses import decode
from harness.case import verdict, wait_for
from harness.contracts import addresses
from harness.modules import HOST, SPIN, module
from harness.net import Net
from harness.signing import COIN, Account, Action, call, cancel, le, sized

HOLDERS = 3_000
HOST.update(token_mint=(2, 0), token_burn=(1, 0), token_transfer=(3, 0), token_accept=(1, 1))
HOST.update(token_balance=(3, 0), token_supply=(2, 0), token_next=(3, 1))
net = Net(block_time="200ms", sets=["block_units=2000", "max_live=10"])
ann, bob = (Account(net, 100 * COIN) for _ in range(2))

# The context lies at 0, so the caller at 0 and the token at 32. An amount lies at 256, and a holder at 321.
token = ann.deploy(
    module(f"""(memory 1) {SPIN}
  (func $begin (call $context (i32.const 0)) (drop (call $input (i32.const 256) (i32.const 16))))
  (func (export "mint") (call $begin)
    (call $token_mint (i32.const 0) (i32.const 256)) (call $token_mint (i32.const 32) (i32.const 256)))
  (func (export "burn") (call $begin) (call $token_burn (i32.const 256)))
  (func (export "read") (call $begin) (call $token_supply (i32.const 32) (i32.const 256))
    (call $token_balance (i32.const 32) (i32.const 0) (i32.const 272))
    (call $output (i32.const 256) (i32.const 32)))
  (func $take (export "take") (drop (call $token_accept (i32.const 512)))
    (call $output (i32.const 512) (i32.const 48)))
  (func (export "hold") (call $take) (loop br 0))
  (func (export "spread") (local $n i32) (call $begin) (loop $next
    (call $hash (i32.const 321) (i32.const 32) (i32.const 321))
    (call $token_transfer (i32.const 32) (i32.const 321) (i32.const 256))
    (br_if $next (i32.lt_u (local.tee $n (i32.add (local.get $n) (i32.const 1))) (i32.const {HOLDERS})))))
  (func (export "double") (call $begin) (loop $next
    (if (call $token_next (i32.const 32) (i32.const 320) (i32.const 256))
      (then (call $token_mint (i32.const 321) (i32.const 256)) (br $next)))))""")
)
viewer = ann.deploy(
    module(f"""(memory 1) (data (i32.const 0) {addresses([token])} "read")
  (func (export "look") (local $n i32)
    (drop (call $view (i32.const 0) (i32.const 32) (i32.const 4) (i32.const 0) (i32.const 0)
      (i32.const 64) (i32.const 32)))
    (loop $next
      (br_if $next (i32.lt_u (local.tee $n (i32.add (local.get $n) (i32.const 1))) (i32.const 600000))))
    (call $output (i32.const 64) (i32.const 32)))""")
)


def send(to: str, amount: int, memo: str | None = None) -> Action:
    body = b"\x40" + decode(to) + decode(token) + le(amount, 16)
    fields = {"type": "transfer_token", "to": to, "token": token, "amount": str(amount), "memo": memo}
    return body + (b"\1" + sized(memo.encode()) if memo else b"\0"), fields


def bring(method: str, amount: int) -> Action:
    body, fields = call(token, method, units=10**6)
    tokens = {"token": token, "amount": str(amount)}
    return b"\x41" + body[1:] + decode(token) + le(amount, 16) + b"\0", {**fields, "tokens": tokens}


def run(method: str, amount: int = 0) -> Action:
    return call(token, method, le(amount, 16), units=10**6)


def expect(status: str, sender: Account, *actions: Action) -> None:
    for id in sender.send(*actions):
        assert net.ended(id)["status"] == status, net.ended(id)


expect("succeeded", ann, run("mint", 10**6))
expect("succeeded", ann, send(bob.address, 500), send(bob.address, 70, "invoice 7"), run("burn", 9))
expect("succeeded", bob, bring("take", 20), run("read"), call(viewer, "look", units=10**6))
expect("failed", bob, bring("nop", 20), run("burn", 10**9), run("spread", 10**5))
expect("succeeded", ann, run("spread", 3), send(bob.address, 1), run("double"), run("read"))
id, held = bob.sign(bring("hold", 30))
bob.post([(id, held)])
wait_for(lambda: net.status(id) == "running")
waiting = ann.send(bring("take", 40), bring("nop", 50))
expect("succeeded", bob, send(ann.address, 5), cancel(held["nonce"]))
assert [net.ended(it)["status"] for it in (id, *waiting)] == ["failed", "succeeded", "failed"]
verdict(False, "the token is recorded")
