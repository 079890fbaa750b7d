"""The TypeScript client's `wait` never returns for a payment that ended before its node's history begins.

A shop stores the id from `submit` and waits for it later, at a node that has since been rebuilt by a state
sync and is no archive. That node answers 404 and names its first height. The Rust client gives up with
`OutcomeUnknown`; this one asks for ever, and does not try the archive that is second in its list. With
--control the archive is first.
"""

import subprocess
import time
from contextlib import suppress

from harness.addresses import someone
from harness.case import CONTROL, say, spawn, verdict
from harness.net import Net
from harness.web import typescript

WAIT = """const [library, api, id] = process.argv.slice(1);
const { Client } = await import(library);
console.log(await new Client(api).wait(id).then((it) => it.status, (it) => `${it.name}: ${it.message}`));
process.exit();"""
net = Net(block_time="100ms")
id = net.json("transfer", someone("shop"), 10)["id"]
while net.height() < 200:
    time.sleep(0.5)
assert net.ready(net.join(net.port + 1, "chain.archive=false", "chain.keep_blocks=64")) == "ready"
say(
    "the archive:",
    net.get(f"/v1/transactions/{id}")["status"],
    "; the new node:",
    net.get(f"/v1/transactions/{id}", 1),
)
child = spawn(
    "node",
    "--input-type=module",
    "-e",
    WAIT,
    typescript(),
    net.api(0, 1) if CONTROL else net.api(1, 0),
    id,
    stdout=subprocess.PIPE,
    text=True,
)
with suppress(subprocess.TimeoutExpired):
    say("wait gave:", child.communicate(timeout=120)[0].strip())
assert not child.poll()
verdict(child.poll() is None, "after 120 s it still waits for a payment that is final", "it ended")
