"""The TypeScript client gives `null` for a view that returned 90,000 rows, as if it had returned none.

The view's type is an optional list of small structs, and its 720 KB are well within a view's 1 MiB. A node
leaves `result` null if the JSON would take over 64 MiB by its own count, and sends only the bytes.
`Contract.view` returns that `result` with no error. With --control the view has 50,000 rows.
"""

import subprocess

from harness.case import CONTROL, say, verdict
from harness.modules import module
from harness.net import Net
from harness.web import typescript

ROWS = 50_000 if CONTROL else 90_000
BODY = f"""(memory (export "memory") 12) (func (export "debts")
  (i32.store8 (i32.const 0) (i32.const 1)) (i32.store (i32.const 1) (i32.const {ROWS}))
  (call $output (i32.const 0) (i32.const {5 + 8 * ROWS})))"""
ROW = {"struct": [{"name": "member", "type": "u32"}, {"name": "owes", "type": "u32"}]}
VIEW = {"name": "debts", "kind": "view", "inputs": [], "output": {"option": {"list": ROW}}}
net = Net()
contract = net.deploy(module(BODY, {"version": 1, "methods": [VIEW]}))
script = f"""const {{ Client }} = await import("{typescript()}");
  const contract = await new Client("{net.api(0)}").contract("{contract}");
  console.log(await contract.view("debts").then((rows) => rows && `${{rows.length}} rows`, String));"""
said = subprocess.check_output(["node", "--input-type=module", "-e", script], text=True).strip()
say(f"the view returned {ROWS} rows, and the client gave: {said}")
verdict(said == "null", "a full list reads as none", "the client gives the rows, or an error")
