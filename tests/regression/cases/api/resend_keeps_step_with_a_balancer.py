"""Behind nginx's round robin, a client sends its payment to the cut-off node of two, every time.

That node takes the payment. The client's look goes to the sound node, which does not know it, so it is sent
again: to the cut-off node, whose turn it is. Each reply says that this node is stale, but both clients
count it as delivered, and go on so until their time is up. With --control no node is cut off.
"""

import json
import subprocess

from harness.balancer import balancer
from harness.case import CONTROL, verdict, wait_for
from harness.laggard import Laggard
from harness.web import typescript

link = Laggard()
net = link.net
payee = net.payee("shop")
assert net.reach(net.height(), 1)
link.cut = not CONTROL
wait_for(lambda: CONTROL or net.get("/v1/status", 1)["stale"])
api = balancer(net.api(i).removeprefix("http://") for i in (0, 1))
script = f"""const {{ Client, Key }} = await import({json.dumps(typescript())});
  const client = new Client("{api}");
  const signer = await client.signer(Key.fromFile({json.dumps(net.key.read_text())}));
  for (let n = 0; n < 4; n++) {{
    const payment = signer.sign({{ type: "transfer", to: "{payee}", amount: "1" }});
    const sent = client.send(payment, {{ signal: AbortSignal.timeout(20_000) }});
    const outcome = await sent.then((it) => it.status, (it) => it.name);
    console.log(outcome);
    if (outcome !== "succeeded") break;
  }}"""
outcomes = subprocess.check_output(["node", "--input-type=module", "-e", script], text=True).split()
verdict("OutcomeUnknown" in outcomes, "a payment never reached the sound node", "all were paid")
