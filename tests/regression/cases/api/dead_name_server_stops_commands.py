"""The first of two name servers is down, so each look-up takes the resolver's usual 5 s.

The command gives up on the look-up after 4 s and does not try again, so it never reaches a node by name.
Other programs do. With --control both name servers answer.
"""

import os
import socket
import threading

from harness.addresses import someone
from harness.case import CONTROL, WORK, sh, verdict
from harness.loopback import http
from harness.net import Net


def answer(server: socket.socket) -> None:
    while True:
        query, asker = server.recvfrom(512)
        end = query.index(0, 12) + 5
        is_ipv4 = query[end - 4 : end - 2] == b"\0\1"
        record = b"\xc0\x0c\0\1\0\1\0\0\0\x3c\0\4\x7f\0\0\1" * is_ipv4
        counts = b"\x81\x80\0\1\0" + bytes([is_ipv4, 0, 0, 0, 0])
        server.sendto(query[:2] + counts + query[12:end] + record, asker)


assert os.environ.get("REGRESSION_NAMESPACES"), "it needs network and mount namespaces of its own"
first, second = socket.socket(type=socket.SOCK_DGRAM), socket.socket(type=socket.SOCK_DGRAM)
first.bind(("127.0.0.2", 53))
second.bind(("127.0.0.3", 53))
for server in [second] + [first] * CONTROL:
    threading.Thread(target=answer, args=(server,), daemon=True).start()
(WORK / "resolv.conf").write_text("nameserver 127.0.0.2\nnameserver 127.0.0.3\n")
sh("mount", "--bind", WORK / "resolv.conf", "/etc/resolv.conf")

net = Net()
url = net.api(0).replace("127.0.0.1", "node.test")
assert http(url + "/v1/health", timeout=20)[0] == 200
has_failed = net.run("transfer", someone("shop"), 1, api=url).returncode != 0
verdict(has_failed, "the command cannot reach a node that others can", "the command reached the node")
