"""The TypeScript client's `formatCoins` garbles the negative amounts of an account's history: a fee of -55
becomes "0.000-55".

The minus sign is padded as if it were a digit. With --control only the amounts that came in are formatted.
"""

import json
import subprocess
from decimal import Decimal

from harness.addresses import someone
from harness.case import CONTROL, say, verdict
from harness.net import Net
from harness.web import typescript

library, net = typescript(), Net()
key, address = net.user(10)
net.json("transfer", someone("shop"), "0.05", key=key)
amounts = [
    it["amount"]
    for it in net.get(f"/v1/accounts/{address}/history")["entries"]
    if not (CONTROL and it["amount"][0] == "-")
]
formatted = f"{json.dumps(amounts)}.map((amount) => it.formatCoins(amount, 6))"
script = f"import({json.dumps(library)}).then((it) => console.log(...{formatted}))"
texts = subprocess.run(["node", "-e", script], capture_output=True, text=True, check=True).stdout.split()
say("amounts:", amounts, "; as coins:", texts)
verdict(
    texts != [f"{Decimal(it) / 10**6:.6f}" for it in amounts], "amounts were garbled", "each amount was exact"
)
