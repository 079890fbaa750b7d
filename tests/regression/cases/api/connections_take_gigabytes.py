"""Connections that each send most of a long head make a node hold over 64 KB apiece.

At the default limit of 20,000 connections that is more than a gigabyte. With --control the heads are short.
"""

import resource
import socket
import time

from harness.case import CONTROL, verdict
from harness.net import Net

COUNT = 6000
hard = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
resource.setrlimit(resource.RLIMIT_NOFILE, (hard, hard))
net = Net()
before, crowd = net.megabytes(), []
for _ in range(COUNT):
    crowd.append(socket.create_connection(("127.0.0.1", net.port)))
    crowd[-1].sendall(b"GET /v1/health HTTP/1.1\r\nfiller: " + b"x" * (100 if CONTROL else 60_000))
time.sleep(3)
each = (net.megabytes() - before) * 1000 // COUNT
assert net.get("/v1/status")["ready"]
verdict(each > 50, f"each connection takes {each} KB", f"a connection takes only {each} KB")
