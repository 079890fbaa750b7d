"""`contract view` prints `00` for an option that is empty, which reads as the number zero.

The view gives the lowest bid, as an `Option<u32>`. The manual says that none is `null`. The command takes the
node's `"result": null` for a value that was not decoded, and prints its one byte in hexadecimal.
With --control the view gives `Some(0)`.
"""

from harness.case import CONTROL, verdict
from harness.modules import module
from harness.net import Net

BODY = f"""(memory (export "memory") 1) (data (i32.const 0) "\\0{int(CONTROL)}")
  (func (export "lowest_bid") (call $output (i32.const 0) (i32.const {5 if CONTROL else 1})))"""
VIEW = {"name": "lowest_bid", "kind": "view", "inputs": [], "output": {"option": "u32"}}
net = Net()
contract = net.deploy(module(BODY, {"version": 1, "methods": [VIEW]}))
viewed = net.run("contract", "view", contract, "lowest_bid")
assert viewed.returncode == 0
printed = viewed.stdout.strip()
verdict(printed != ("0" if CONTROL else "null"), f"none is printed as {printed}", "it prints the JSON")
