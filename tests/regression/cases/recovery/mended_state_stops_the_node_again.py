"""A node that has mended unreadable state still stops at its second pruning, after every start.

Reads of one full pack fail (through strace), so a start writes those chunks anew. The unreadable copies stay
in the index. Where the packs are larger than the cache, a pruning remembers only the start of each child's
hash. The next one therefore cannot tell that the new copy stands in for the old, and stops the node, whose
state is whole. The cache is what a machine of 2 GiB gets. --control has the same read errors, and a cache
that is larger than the packs.
"""

from pathlib import Path

from harness.addresses import as_stored, decode, someone
from harness.case import CONTROL, say, until, verdict
from harness.churning import churn
from harness.net import Net
from harness.signing import transfer

settings = ["chain.keep_blocks=16", "chain.checkpoint_blocks=8"]
net = Net(1, 1, "500ms", ["max_live=25", "step_gap_blocks=1"], settings, start=False)
if not CONTROL:
    net.set(1, "cache_bytes", 192 << 20)
net.up()
churn(net, 25).send(*[transfer(someone(str(it)), 1) for it in range(5000)])
packs: list[Path] = []
while not packs or not all(it.with_suffix(".index").exists() for it in packs):
    if not net.alive(1):
        net.start(1)
    assert net.reach(max(40, net.height() + 8), 1)
    net.stop(1)
    packs = [it for it in net.files(1, "state-*.pack") if as_stored(decode(someone("77"))) in it.read_bytes()]
fault = [
    "strace",
    "-Dfqq",
    "--seccomp-bpf",
    "-o",
    "/dev/null",
    *(word for it in packs for word in ("-P", it)),
]
fault += ["-e", "trace=pread64,preadv2", "-e", "inject=preadv2:error=EIO"]
fault += ["-e", "inject=pread64:error=EIO:when=2+"]


def right_balances() -> int:
    replies = [net.get(f"/v1/accounts/{someone(str(it))}", 1) for it in range(0, 5000, 25)]
    return sum(it.get("balance") == "1" for it in replies)


net.start(1, *fault)
say("with the read errors:", net.ready(1), f"and {right_balances()} of 200 balances", net.log(1))
until(lambda: not net.alive(1), 5)
net.stop(1)
stops = 0
for _ in range(3):
    net.start(1, *fault)
    say("a start:", net.ready(1, 60), f"and {right_balances()} of 200 balances")
    until(lambda: not net.alive(1), 50)
    say(net.state(1), net.log(1))
    if net.alive(1):
        say("packs:", *(it.stem[-3:] for it in net.files(1, "state-*.pack")))
        break
    stops += 1
verdict(stops > 1, f"with its state mended, the node stopped {stops} times for the same bytes")
