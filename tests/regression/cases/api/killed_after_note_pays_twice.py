"""A `transfer` that a time limit kills is run again on the same machine, and pays a second time.

The command has two nodes, the first by name, and the name server is down. It moves to the second node, pays,
prints, and removes its note of the payment. Then it does not exit: dropping the runtime waits for the name
lookup, 10 s with the resolver's defaults. A script that runs it under `timeout 6` sees it killed, runs it
again as docs/reference/api.md allows, and finds no note. With --control the name server answers (that there
is no such name). It makes its own namespaces, with a name server of its own on loopback.
"""

import socket
import subprocess
import threading

from harness.addresses import someone
from harness.case import CONTROL, WORK, say, verdict
from harness.faults import require_namespaces
from harness.net import Net

require_namespaces()
server = socket.socket(type=socket.SOCK_DGRAM)
server.bind(("127.0.0.1", 53))
(WORK / "resolv.conf").write_text("nameserver 127.0.0.1\n")
subprocess.run(
    ["mount", "--bind", WORK / "resolv.conf", "/etc/resolv.conf"], check=True
)  # Seen only in this namespace.


def answer() -> None:
    for _ in range(10_000):
        query, asker = server.recvfrom(512)
        server.sendto(query[:2] + b"\x81\x83" + query[4:], asker)


if CONTROL:
    threading.Thread(target=answer, daemon=True).start()
net, payee = Net(), someone("landlord")
command = net.command("transfer", payee, 10, api=f"http://node-a.test:{net.port},{net.api(0)}")
for attempt in range(1, 4):
    done = subprocess.run(["timeout", "6", *command], capture_output=True, text=True)
    notes = len(list((WORK / "state").rglob("*.json")))
    say(
        f"run {attempt}: exit {done.returncode}, {notes} notes left; it said:",
        done.stderr.strip(),
    )
    if done.returncode == 0:
        break
paid = net.balance(payee) // 10**7
verdict(paid > 1, f"one payment, run again after each kill, was made {paid} times", "it was paid once")
