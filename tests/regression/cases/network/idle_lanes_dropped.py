"""The producers sit behind a stateful firewall or NAT that forgets idle connections, and the chain has a
quiet spell.

Only a link's vote connection carries heartbeats. Its batch and catch-up connections send nothing while there
are no transactions, and have no TCP keepalive or time-out, so they die unnoticed. The next transfers then
stop the chain: each leader proposes a batch that nobody can get. New connections work all the time, but no
node makes one until the kernel gives up retransmitting, after about a quarter of an hour.

The firewall is Linux's own connection tracking, in a namespace that the script makes. `--idle SECONDS` is its
time-out (12). 60 shows the same. Past 128 the sealing of segments keeps the catch-up connection open, and the
chain is only slowed. `--watch SECONDS` is how long to wait for the transfers (60), and `--producers N` their
number (4). `--control` has the same firewall and quiet spell, with a time-out of an hour.
"""

import sys
import time
from pathlib import Path

from harness.addresses import someone
from harness.case import CONTROL, say, verdict
from harness.faults import firewall
from harness.net import Net


def option(name: str, usual: int) -> int:
    return int(sys.argv[sys.argv.index(name) + 1]) if name in sys.argv else usual


idle, watch, count = option("--idle", 12), option("--watch", 60), option("--producers", 4)
RULES = """table inet firewall { chain input { type filter hook input priority 0
    ct state established accept
    tcp flags & (syn | ack | rst) == syn accept
    meta l4proto tcp drop
}; }"""
firewall(RULES)
for name, value in (("timeout_established", 3600 if CONTROL else idle), ("loose", 0)):
    Path(f"/proc/sys/net/netfilter/nf_conntrack_tcp_{name}").write_text(str(value))

net, payee = Net(producers=count, block_time="2s"), someone("payee")
net.json("transfer", payee, 1)
time.sleep(idle + 8)
say("after a quiet spell:", net.states())
for i in range(count):
    net.json("transfer", payee, 1, "--id", f"morning-{i}", "--wait", "none", api=net.api(i))
began, first, paid = time.time(), net.height(), 0
while paid < count and time.time() - began < watch:
    time.sleep(2)
    paid = int(net.get(f"/v1/accounts/{payee}").get("balance", 10**6)) // 10**6 - 1
    if int(time.time() - began) % 60 < 2:
        say(net.states(), f"{paid} of {count} paid")
waited, blocks = time.time() - began, net.height() - first
net.run("producers")
say(net.states(), net.log(0, 2))
if paid < count:
    verdict(True, f"{paid} of {count} acknowledged transfers were paid in {waited:.0f} s")
verdict(False, f"all were paid in {waited:.0f} s, with {blocks} blocks")
