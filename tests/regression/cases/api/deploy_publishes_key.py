"""`contract deploy key.json`, a slip of the hand, sends the secret key to the node, and it can end in a block
for all to read.

The command does not look for WebAssembly's first four bytes. A node that has refused 512 KiB of modules since
its last block takes deployments unseen. --control leaves those refusals out: the node still gets the key, but
refuses it.
"""

import json
import os
import re

from harness.case import CONTROL, verdict
from harness.net import Net
from harness.signing import Account, deploy, submit

net = Net(block_time="2s")
root, (file, _) = Account(net), net.user()
if not CONTROL:
    submit(net, 0, [root.sign(deploy(os.urandom(200_000))) for _ in range(3)])
done = net.run("contract", "deploy", file, key=file)
id = re.search(r"sending transaction (\w+)", done.stderr)
shown = json.dumps(net.get(f"/v1/transactions/{id[1]}/signed")) if id else ""
verdict(
    json.loads(file.read_text())["seed"].encode().hex() in shown,
    "any node now serves the secret seed",
    "no block holds it",
)
