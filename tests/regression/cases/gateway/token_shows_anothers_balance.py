"""Through a gateway, any member reads any other's balance in a token whose `balance` does not call its
argument `of`.

The operator names a token with `--token`, whose help says that members "may also use its `send` and
`balance`, if it has those". This token's author wrote `fn balance(holder: Address)`. A member asks for
another member's balance, and gets it. The promise is that a gateway shows each member "their own account and
nothing of anyone else's".

`Gateway::view` (crates/gateway/src/contracts.rs) confines only an argument whose name is that of the table,
`OfAccount(Holder, "of")`. If the method has no argument of that name, it checks nothing and passes all on.
With --control the argument is called `of`.
"""

from harness.case import CONTROL, say, verdict
from harness.coop import Coop
from harness.gateways import Gateway
from harness.modules import module

NAME, SAVED = "of" if CONTROL else "holder", 4_217_000_000
CODE = """(memory (export "memory") 1)
  (func (export "credit") (drop (call $input (i32.const 0) (i32.const 48)))
    (call $storage_set (i32.const 0) (i32.const 32) (i32.const 32) (i32.const 16)))
  (func (export "balance") (drop (call $input (i32.const 0) (i32.const 32)))
    (drop (call $storage_get (i32.const 0) (i32.const 0) (i32.const 32) (i32.const 64) (i32.const 16)))
    (call $output (i32.const 64) (i32.const 16)))"""
to, amount = {"name": "to", "type": "address"}, {"name": "amount", "type": "u128"}
METHODS = [
    {"name": "credit", "kind": "call", "inputs": [to, amount], "output": "unit"},
    {"name": "balance", "kind": "view", "inputs": [{"name": NAME, "type": "address"}], "output": "u128"},
]

coop = Coop()
net, (key, own), (_, other) = coop.net, coop.join(1001), coop.join(1002)
token = net.deploy(module(CODE, {"version": 1, "methods": METHODS, "events": []}))
net.json("contract", "call", token, "credit", f'{{"to": "{other}", "amount": "{SAVED}"}}')
try:
    gateway = Gateway(net, coop.at, net.api(0), "--token", token)
except AssertionError as refusal:
    verdict(False, "", f"the gateway does not serve such a token: {refusal}")

held = gateway.sign_pass(own, key)
assert gateway.ask(held, f"/v1/accounts/{own}")[0] == 200
assert gateway.ask(held, f"/v1/accounts/{other}")[0] == 403
status, reply = gateway.ask(held, f"/v1/contracts/{token}/view", {"method": "balance", "args": {NAME: other}})
say("member 1001 asks for the balance of member 1002:", status, reply)
verdict(str(SAVED) in str(reply), "a member read another member's balance", "it was refused")
