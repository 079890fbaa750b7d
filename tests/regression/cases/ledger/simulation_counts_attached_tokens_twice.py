"""A simulation shows attached tokens in their sender's balance too, so it gives another result than the call.

A holder has 10 tokens, and attaches them all to `close_account`, which accepts them and requires that the
holder has none left. `contract call` refuses to send that, since it "fails in simulation". Sent with
--max-units it succeeds. Likewise `contract simulate` of `weigh`, which gives the attached tokens plus the
caller's balance, says 14 where the call gives 10. With --control the methods read another holder's balance.

Promise: while a call is open its attached tokens "count in the supply but in nobody's balance"
(reference/tokens.md), and a simulation gives what the call would do if it began now (reference/api.md).

Cause: `State::simulate_on` (crates/ledger/src/query/simulation.rs) hands the attached tokens to
`Execution::start`, which pins the tokens as they are. A block first takes them from the sender, in
`Block::take_payment`.
"""

from harness.case import CONTROL, say, verdict
from harness.modules import HOST, module
from harness.net import Net

HOST.update(token_mint=(2, 0), token_balance=(3, 0), token_accept=(1, 1))
net = Net()
token = net.deploy(
    module(f"""(memory (export "memory") 1)
  (func $take
    (call $context (i32.const 0))
    (drop (call $token_accept (i32.const 200)))
    (call $token_balance (i32.const 32) (i32.const {900 if CONTROL else 0}) (i32.const 300)))
  (func (export "mint")
    (call $context (i32.const 0))
    (i64.store (i32.const 300) (i64.const 10000000))
    (call $token_mint (i32.const 0) (i32.const 300)))
  (func (export "weigh")
    (call $take)
    (i64.store (i32.const 300) (i64.add (i64.load (i32.const 300)) (i64.load (i32.const 232))))
    (call $output (i32.const 300) (i32.const 8)))
  (func (export "close_account")
    (call $take)
    (if (i64.ne (i64.load (i32.const 300)) (i64.const 0)) (then unreachable)))""")
)
(ann, _), (bob, _) = net.user(), net.user()
for key in ann, bob:
    net.json("contract", "call", token, "mint", "--input", "", key=key)


def words(verb: str, method: str, tokens: int) -> tuple[object, ...]:
    return ("contract", verb, token, method, "--input", "", "--token", token, "--token-value", tokens)


outputs = [net.json(*words(verb, "weigh", 4), key=ann)["output"] for verb in ("simulate", "call")]
simulated, real = (int.from_bytes(bytes.fromhex(it), "little") / 10**6 for it in outputs)
say(f"the simulation of `weigh` gives {simulated}, and the call {real}")
is_refused = net.run(*words("call", "close_account", 10), key=bob).returncode != 0
if is_refused:
    assert net.run(*words("call", "close_account", 10), "--max-units", 500, key=bob).returncode == 0
verdict(
    simulated != real or is_refused,
    "a simulation with attached tokens gives another result than the call",
    "the simulation and the call agree",
)
