"""On a chain of 0.1.0, `audit` keeps a moved copy of all contracts for each live computation.

Under 0.1.0 a stranger deploys 40,000 small contracts, and starts a computation in each of 200 blocks. The
chain is upgraded. The audit asks each of those old states about a contract, which makes the move from
rules 1, and that writes every contract's row anew. It holds each such state until the computation ends.
docs/reference/audit.md states under 700 MiB. --control does the same under 0.2.0, whose rows need no change.
"""

import resource
import subprocess
import time

from harness.case import CONTROL, first_release, say, second_release, spawn, verdict
from harness.modules import SPIN, module
from harness.net import Net
from harness.signing import COIN, Account, call, deploy

CONTRACTS, STARTS, STATED_MB, GIVE_UP_MB = 40_000, 200, 1024, 4000
net = Net(block_time="200ms", binary=second_release() if CONTROL else first_release())
stranger, spin = Account(net, 10_000 * COIN), module(SPIN)
deployments = [stranger.sign(deploy(spin)) for _ in range(CONTRACTS)]
for at in range(0, CONTRACTS, 500):
    stranger.post(deployments[at : at + 500])
assert net.ended(deployments[-1][0])["status"] == "succeeded"
say("the deployments cost", 10_000 - net.balance(stranger.address) / COIN, "coins")
for _, it in deployments[:STARTS]:
    stranger.send(call(stranger.contract(it["nonce"]), "main", units=COIN))
    net.reach(net.height() + 1)
net.upgrade()
began, peak = time.time(), 0
audit = spawn(
    *net.command("audit", "--genesis", net.dir / "genesis.json"),
    stdout=subprocess.DEVNULL,
    stderr=subprocess.DEVNULL,
)
while audit.poll() is None and peak < GIVE_UP_MB and time.time() < began + 180:
    with open(f"/proc/{audit.pid}/statm") as sizes:
        peak = max(peak, int(sizes.read().split()[1]) * resource.getpagesize() >> 20)
    time.sleep(0.1)
ending = "had not ended" if audit.poll() is None else f"ended with status {audit.poll()}"
say(f"the audit {ending} after {time.time() - began:.0f} s")
verdict(peak > STATED_MB, f"the audit took {peak} MB")
