"""Behind nginx's round robin over four nodes, three of them cut off, a payment never reaches the sound one.

Those are followers at a site that has lost its link. A look that finds the payment at a cut-off node resets
the client's count of misses, so its looks and copies repeat in step with the balancer until its time is up.
With --control only two are cut off, and then the fix works.
"""

import json
import subprocess

from harness.balancer import balancer
from harness.case import CONTROL, say, verdict, wait_for
from harness.laggard import Laggard
from harness.web import typescript

link = Laggard()
net = link.net
for _ in range(1 if CONTROL else 2):
    assert net.ready(net.join(link.port)) == "ready"
payee, followers = net.payee("shop"), range(1, net.count)
assert all(net.reach(net.height(), i) for i in followers)
link.cut = True
wait_for(lambda: all(net.get("/v1/status", i)["stale"] for i in followers))
api = balancer(net.api(i).removeprefix("http://") for i in range(net.count))
script = f"""const {{ Client, Key }} = await import({json.dumps(typescript())});
  const client = new Client("{api}");
  const signer = await client.signer(Key.fromFile({json.dumps(net.key.read_text())}));
  for (let n = 0; n < 4; n++) {{
    for (let other = 0; other < n; other++) await fetch("{api}/v1/status");
    const payment = signer.sign({{ type: "transfer", to: "{payee}", amount: "1" }});
    const sent = client.send(payment, {{ signal: AbortSignal.timeout(45_000) }});
    const outcome = await sent.then((it) => it.status, (it) => it.name);
    console.log(outcome);
    if (outcome !== "succeeded") break;
  }}"""
outcomes = subprocess.check_output(["node", "--input-type=module", "-e", script], text=True).split()
say(outcomes)
is_unpaid = net.balance(payee) == len(outcomes)
verdict("OutcomeUnknown" in outcomes and is_unpaid, "a payment never reached the sound node", "all were paid")
