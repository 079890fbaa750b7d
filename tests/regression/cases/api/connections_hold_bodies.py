"""Each connection that stops in mid-request holds its head and a small body outside the node's budgets.

At the default limit of 20,000 connections that is over half a gigabyte. With --control they send nothing.
"""

import resource
import socket
import time

from harness.case import CONTROL, verdict
from harness.net import Net

COUNT = 4000
hard = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
resource.setrlimit(resource.RLIMIT_NOFILE, (hard, hard))
net = Net()
head = b"POST /v1/transactions HTTP/1.1\r\ncontent-length: 16000\r\nfiller: " + b"x" * 7000 + b"\r\n\r\n"
before, crowd = net.megabytes(), []
for _ in range(COUNT):
    crowd.append(socket.create_connection(("127.0.0.1", net.port)))
    crowd[-1].sendall(b"" if CONTROL else head + b" " * 15_999)
time.sleep(3)
each = (net.megabytes() - before) * 1000 // COUNT
assert net.get("/v1/status")["ready"]
verdict(each > 28, f"each connection takes {each} KB", f"a connection takes only {each} KB")
