"""Idle connections to the peer port stop a node whose limit on open files is 1,024.

The API bounds its clients by that limit, so as to leave the node its files. The peer port takes 1,024
handshakes whatever the limit. So 1,100 connections that send nothing use up every file, the next file of
blocks cannot be opened, and the node exits. --control gives the node a limit of 4,096.
"""

import resource
import socket
from contextlib import suppress

from harness.case import CONTROL, say, until, verdict
from harness.net import Net

resource.setrlimit(resource.RLIMIT_NOFILE, resource.getrlimit(resource.RLIMIT_NOFILE)[1:] * 2)
net = Net(1, start=False)
net.start(0, "prlimit", f"--nofile={4096 if CONTROL else 1024}")
assert net.ready(0) == "ready"
for _ in range(12):
    with suppress(OSError):
        idle = [socket.create_connection(("127.0.0.1", net.port + 1)) for _ in range(1100)]
    if until(lambda: not net.alive(0), 2.5):
        break
say("its log:", net.log(0))
verdict(not net.alive(0), f"the node: {net.state(0)}")
