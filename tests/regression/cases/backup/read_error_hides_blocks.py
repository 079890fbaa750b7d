"""A read error that passes stops a lone producer for good: it disowns final blocks that are intact on its
disk.

At one start, reads of the newest file of blocks give EIO (injected by strace). The node takes the pages for
zeros, and saves an empty index-N for the file, where it should exit with status 1. Every later start, on a
healthy disk, trusts that index and stays "catching up", until somebody guesses to delete it. With --control
that start has no read errors.
"""

import time

from harness.addresses import someone
from harness.case import CONTROL, say, verdict, wait_for
from harness.net import Net

net, payee = Net(), someone("payee")
paid = net.json("transfer", payee, 5)
wait_for(lambda: net.height() > paid["height"] + 10)
height = net.height()
hash = net.get(f"/v1/blocks/{height}")["hash"]
net.nodes[0].terminate()
net.nodes[0].wait()
file = net.files(0, "blocks-*")[-1]
bytes_before = file.read_bytes()
fault = [] if CONTROL else ["-e", "inject=pread64:error=EIO"]
net.start(0, "strace", "-D", "-f", "-qq", "-o", "/dev/null", "-P", file, "-e", "trace=pread64", *fault)
say("with the fault:", net.ready(0, 3), net.log(0, 6))
net.kill(0)
time.sleep(0.5)
is_intact = file.exists() and file.read_bytes().startswith(bytes_before)
say(f"{file.name} had {len(bytes_before)} bytes, which are intact: {is_intact}")
net.start(0)
say("on the healthy disk:", net.ready(0, 10), net.log(0, 6))
time.sleep(height * 0.3 + 1)
now = net.get(f"/v1/blocks/{height}")
say(f"final block {height} was {hash}, and is", now.get("hash") or now)
say(
    "the transfer was final in block",
    paid["height"],
    "and is now",
    {
        k: v
        for k, v in net.get(f"/v1/transactions/{paid['id']}").items()
        if k in ("status", "height", "code", "error")
    },
)
verdict(
    now.get("hash") != hash,
    f"final block {height} is not served, and the chain stands still, after a read error that passed",
    "the final block is still there",
)
