"""The TypeScript client refuses a payment that is then made, if the program reuses its action object.

A loop sets `payment.to`, signs and submits, twice, and then waits for the first. `sign` keeps the caller's
object, so the first transaction now has the second's recipient. Its node stops, and the next does not know
the id yet. `wait` resends the changed transaction, and throws `Refused(bad_signature)`, which means that
nothing sent can take effect. The first payment becomes final. With --control each has an object of its own.
"""

import json
import subprocess

from harness.addresses import someone
from harness.case import CONTROL, say, until, verdict
from harness.net import Net
from harness.web import typescript

net = Net(producers=1, followers=2, block_time="4s")
ann, bob = someone("ann"), someone("bob")
script = f"""const {{ Client, Key, Refused }} = await import("{typescript()}");
  const pause = (ms) => new Promise((resolve) => setTimeout(resolve, ms));
  const client = new Client("{net.api(1, 2)}");
  const signer = await client.signer(Key.fromFile(`{net.key.read_text()}`));
  const height = async () => (await client.status()).final_height;
  for (const seen = await height(); (await height()) === seen; ) await pause(20);
  const [payment, ids] = [{{ type: "transfer", to: "", amount: "5" }}, []];
  for (const to of ["{ann}", "{bob}"]) {{
    payment.to = to;
    ids.push(await client.submit(signer.sign({json.dumps(CONTROL)} ? {{ ...payment }} : payment)));
  }}
  await pause(500);
  process.kill({net.nodes[1].pid}, "SIGTERM");
  const told = (it) => (it instanceof Refused ? `Refused ${{it.code}}` : String(it));
  console.log(await client.wait(ids[0]).then((it) => it.status, told));"""
said = subprocess.check_output(["node", "--input-type=module", "-e", script], text=True).strip()
paid = until(lambda: net.balance(ann), 15)
say(f"the client said: {said}. Ann has {paid}")
verdict(said.startswith("Refused") and paid, "a refused payment was made", "the answer fits what happened")
