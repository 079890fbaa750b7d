"""Under steady traffic a stateful firewall forgets the idle catch-up connections. A producer that then pauses
for 6 s never catches up.

Only the vote connection of a link has heartbeats, and none has TCP keep-alive. The catch-up connection is
silent for as long as all is well, so a firewall or NAT forgets it (here after 10 s; cloud firewalls take 4 to
10 minutes). The producer asks on the vote connection, the replies vanish, and it never dials again. With
--control the firewall's time-out is an hour.
"""

import signal
import threading
import time
from pathlib import Path

from harness.addresses import someone
from harness.case import CONTROL, say, verdict
from harness.faults import firewall
from harness.net import Net

net = Net(4, block_time="2s", start=False)
ports = ", ".join(str(net.port + 2 * i + 1) for i in range(4))
RULES = f"""table inet wall {{ chain input {{ type filter hook input priority 0;
  ct state established accept
  tcp dport {{ {ports} }} tcp flags & (syn | ack) == syn accept
  tcp dport {{ {ports} }} drop
  tcp sport {{ {ports} }} drop
}}
}}"""
firewall(RULES)
# Both settings belong to this namespace alone.
Path("/proc/sys/net/netfilter/nf_conntrack_tcp_loose").write_text("0")
Path("/proc/sys/net/netfilter/nf_conntrack_tcp_timeout_established").write_text("3600" if CONTROL else "10")
net.up()
over = threading.Event()


def traffic(i: int) -> None:
    for n in range(600):
        net.attempt("transfer", someone(f"{i} {n}"), 1, "--wait", "none", "--timeout", "2s", api=net.api(i))
        if over.wait(0.3):
            return


senders = [threading.Thread(target=traffic, args=(i,), daemon=True) for i in range(4)]
for it in senders:
    it.start()
time.sleep(15)
say("after 15 s of steady transfers through every producer:", net.states())
net.signal(signal.SIGSTOP, 3)
time.sleep(6)
net.signal(signal.SIGCONT, 3)
time.sleep(45)
say("45 s after producer 3 was paused for 6 s:", net.states(), net.log(3, 2))
before = [net.height(i) for i in range(4)]
time.sleep(30)
after = [net.height(i) for i in range(4)]
over.set()
for it in senders:
    it.join()
net.run("producers")
stuck = [i for i in range(4) if after[i] == before[i]]
if stuck:
    verdict(True, f"the final heights were {before} and 30 s later {after}: producers {stuck} are stuck")
verdict(False, f"the final heights went from {before} to {after}")
