"""One producer of four is behind a firewall that forgets idle connections. After a quiet spell it drops out,
with a transfer that it has acknowledged.

The cause is that of idle_lanes_dropped.py. With --control the firewall's time-out is an hour. With --follower
the node behind it is a follower whose upstream dies, and that heals in seconds.
"""

import re
import subprocess
import sys
import time
from pathlib import Path

from harness.addresses import someone
from harness.case import CONTROL, say, verdict
from harness.faults import firewall
from harness.net import Net

is_follower = "--follower" in sys.argv
net = Net(4, int(is_follower), block_time="2s", start=False)
me = net.count - 1
ports = ", ".join(str(net.port + 2 * i + 1) for i in range(net.count))
RULES = f"""table ip wall {{
ct timeout short {{ protocol tcp; l3proto ip; policy = {{ established: {3600 if CONTROL else 10} }}; }}
chain output {{ type filter hook output priority 0;
  meta skgid 4242 ct state new ct timeout set "short"
  tcp dport {net.port + 2 * me + 1} ct state new ct timeout set "short"
}}
chain input {{ type filter hook input priority 0;
  ct state established accept
  tcp dport {{ {ports} }} tcp flags & (syn | ack) == syn accept
  tcp dport {{ {ports} }} counter drop
  tcp sport {{ {ports} }} counter drop
}}
}}"""
firewall(RULES)
Path("/proc/sys/net/netfilter/nf_conntrack_tcp_loose").write_text("0")  # This namespace's own.
for i in range(net.count):
    net.start(i, *["setpriv", "--regid=4242", "--clear-groups"] * (i == me))
assert [net.ready(i) for i in range(net.count)] == ["ready"] * net.count
time.sleep(25 if is_follower else 15)
if is_follower:
    upstream = next(i for i in range(4) if net.metrics(i)["downstream_peers"])
    say("killing the upstream", upstream, {k: v for k, v in net.metrics(me).items() if "peers" in k})
    net.kill(upstream)
other = next(i for i in range(4) if net.alive(i))
ids = [
    (i, net.json("transfer", someone(f"after {i}"), 1, "--wait", "none", api=net.api(i))["id"])
    for i in (other, me)
]
began = time.time()
for n in range(100):
    states = [net.get(f"/v1/transactions/{it}", other) for i, it in ids]
    done = all(it.get("final") for it in states) and net.height(me) >= net.height(other) - 1
    if n % 10 == 0 or done:
        say([it.get("status") or it.get("code") for it in states], net.states())
    if done:
        break
    time.sleep(1)
say(net.log(me, 6))
say(
    re.findall(
        r"packets \d+", subprocess.run(["nft", "list", "ruleset"], capture_output=True, text=True).stdout
    )
)
verdict(not done, "after 100 s the node is still behind, or its transfer is in no block", "it kept up")
