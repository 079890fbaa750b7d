"""TypeScript's `sendAll` sends 10,001 calls, and then throws a refusal. All of them run.

It sends the calls in lists of 100, but asks for all their outcomes in one request, which takes at most
10,000 ids. The node's `too_large` reaches the caller as `Refused`, which the manual says means that nothing
sent can take effect. With --control there are 10,000 calls.
"""

import subprocess

from harness.case import CONTROL, say, until, verdict
from harness.modules import module
from harness.net import Net
from harness.web import typescript

COUNT = 10_000 if CONTROL else 10_001
net = Net()
contract = net.deploy(module('(func (export "give"))'))
script = f"""const {{ Client, Key, Refused }} = await import("{typescript()}");
  const client = new Client("{net.api(0)}");
  const signer = await client.signer(Key.fromFile(`{net.key.read_text()}`));
  const call = {{ type: "call", contract: "{contract}", method: "give", input: "", value: "1",
    max_units: 100, tip: "0" }};
  const sent = client.sendAll(Array.from({{ length: {COUNT} }}, () => signer.sign(call)));
  console.log(await sent.then(() => "done", (it) => it instanceof Refused ? `Refused ${{it.code}}` : it));"""
said = subprocess.check_output(["node", "--input-type=module", "-e", script], text=True).strip()
until(lambda: net.balance(contract) == COUNT, 10)
ran = net.balance(contract)
say(f"the client said: {said}. {ran} of {COUNT} calls are final")
verdict(said.startswith("Refused") and ran, "a refused list took effect", "the answer fits what happened")
