"""TypeScript's `prepare` simulates other bytes than it gives to sign, once the contract has been upgraded.

A running program holds a `Contract`. An upgrade widens an argument from u32 to u64, as the author's tasks do.
`prepare` has the node encode the JSON for the simulation, by the new interface, and encodes the call itself,
by the old one. So the simulation passes, and the call fails and pays its fee. With --control the program
looks the contract up again.
"""

import json
import subprocess

from harness.case import CONTROL, WORK, say, verdict
from harness.modules import module
from harness.net import Net
from harness.web import typescript

for bits in (32, 64):
    body = f"""(memory (export "memory") 1) (func (export "search")
      (if (i32.ne (call $input (i32.const 0) (i32.const 8)) (i32.const {bits // 8})) (then unreachable)))"""
    inputs = [{"name": "below", "type": f"u{bits}"}]
    search = {"name": "search", "kind": "call", "inputs": inputs, "output": "unit"}
    (WORK / f"{bits}.wasm").write_bytes(module(body, {"version": 1, "methods": [search]}))
net = Net()
address = net.json("contract", "deploy", WORK / "32.wasm", "--upgradable")["contract"]
upgrade = net.command("contract", "upgrade", address, WORK / "64.wasm")
script = f"""const {{ Client, Key }} = await import("{typescript()}");
  const client = new Client("{net.api(0)}");
  const signer = await client.signer(Key.fromFile(`{net.key.read_text()}`));
  let contract = await client.contract("{address}");
  const [program, ...words] = {json.dumps(upgrade)};
  (await import("node:child_process")).execFileSync(program, words, {{ stdio: "ignore" }});
  if ({json.dumps(CONTROL)}) contract = await client.contract("{address}");
  const send = async ({{ action }}) => (await client.send(signer.sign(action))).status;
  console.log(await contract.prepare(signer.address, "search", {{ below: 10 }}).then(send, String));"""
said = subprocess.check_output(["node", "--input-type=module", "-e", script], text=True).strip()
say("the prepared call:", said)
verdict(said == "failed", "the call passed its simulation, and failed on the same state", "the two agree")
