"""A method gives another contract's `view` a different answer from the one that it gives a client or a call.

`quote` calls a counter twice, and gives the second result. Sent as a call, or read as a view through the API,
it gives 2. When a contract asks for it as a view, it gives 1, and that contract's call lands with the wrong
figure: each callee's writes are dropped as it returns, and not when the view ends.
--control has the outer contract ask with `call`.
"""

from harness.case import CONTROL, say, verdict
from harness.contracts import CALLABLE, addresses
from harness.modules import module
from harness.net import Net
from harness.signing import COIN, Account, call


def asks(verb: str, method: str, contract: str, times: int) -> bytes:
    """A module whose `quote` runs that method so many times, and gives its last output."""
    once = f"""(drop (call ${verb} (i32.const 0) (i32.const 32) (i32.const {len(method)}) (i32.const 0)
      (i32.const 0) {"(i32.const 64)" * (verb == "call")} (i32.const 128) (i32.const 1)))"""
    return module(f"""(memory 1) (data (i32.const 0) {addresses([contract])} "{method}")
      (func (export "quote") {once * times} (call $output (i32.const 128) (i32.const 1)))""")


COUNTER = module("""(memory 1) (func (export "next")
  (drop (call $storage_get (i32.const 0) (i32.const 0) (i32.const 1) (i32.const 8) (i32.const 1)))
  (i32.store8 (i32.const 8) (i32.add (i32.load8_u (i32.const 8)) (i32.const 1)))
  (call $storage_set (i32.const 0) (i32.const 1) (i32.const 8) (i32.const 1))
  (call $output (i32.const 8) (i32.const 1)))""")

net = Net()
author = Account(net, 10 * COIN)
quoter = author.deploy(asks("call", "next", author.deploy(COUNTER + CALLABLE), 2) + CALLABLE)
outer = author.deploy(asks("call" if CONTROL else "view", "quote", quoter, 1))
direct = net.json("contract", "view", quoter, "quote", "--input", "")["output"]
done = author.do(call(outer, "quote"))
nested = done["status"] == "succeeded" and done["output"]
say(f"a client's view gives {direct}, and a contract gets {nested or done['failure']}")
verdict(nested and nested != direct, "a view gave a contract a wrong answer", "the answers do not differ")
