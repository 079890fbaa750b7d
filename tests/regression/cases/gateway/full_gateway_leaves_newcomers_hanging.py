"""A gateway whose connections are all taken neither answers nor refuses a newcomer, or its health check.

The gateway may open 4,096 files, which is the kernel's own hard limit, so it takes 3,072 connections. A
browser keeps up to six, and an open page uses them every few seconds, so none is ever idle for 30 s. Once
they are all taken, a further member connects, sends their request and hears nothing for as long as the others
stay, and so does a load balancer's check. Nothing is logged. The promise is that past a limit on connections
"a client gets 429 or its connection is closed". A node serves such a newcomer once, or tells them to try
again.

`serve` (crates/gateway/src/connections.rs) stops accepting while it has no room, and takes a place from
nobody. With --control there are 2,000 connections.
"""

import resource
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from random import randrange

from nacl.signing import SigningKey

from harness.addresses import digest, sheet, someone
from harness.case import CONTROL, say, verdict
from harness.gateways import Gateway
from harness.net import Net

CONNECTIONS, PATIENCE = 2_000 if CONTROL else 3_100, 40
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
net = Net(block_time="1s")
treasury = net.treasury(sheet([("ann", someone("ann"), 1)]))["treasury"]
gateway = Gateway(net, treasury, net.api(0), "--proxy", "127.0.0.1")
gateway.stop()
gateway.words[:0] = ["prlimit", "--nofile=4096"]
assert gateway.start()
links = [socket.create_connection(("127.0.0.1", gateway.port), timeout=5) for _ in range(CONNECTIONS)]


def poll() -> None:
    """Each connection asks for the status every 8 s."""
    for link in links * 8:
        with suppress(OSError):
            link.setblocking(False)
            client = f"x-forwarded-for: 10.0.{randrange(256)}.{randrange(256)}"
            link.send(f"GET /v1/status HTTP/1.1\r\nhost: members\r\n{client}\r\n\r\n".encode())
            link.recv(65_536)
        time.sleep(8 / CONNECTIONS)


def hangs(path: str) -> bool:
    began, held = time.time(), gateway.sign_pass(someone("ann"), SigningKey(digest("ann")))
    status, reply = gateway.ask(held, path, timeout=PATIENCE)
    say(path, "got", status, str(reply)[:80], f"after {time.time() - began:.1f} s")
    return time.time() - began >= PATIENCE - 1


threading.Thread(target=poll, daemon=True).start()
time.sleep(2)
with ThreadPoolExecutor() as pool:
    hung = sum(pool.map(hangs, [f"/v1/accounts/{someone('ann')}", "/v1/health?at=confirmed"]))
say("its log:", gateway.log.read_text().strip())
verdict(hung, f"{hung} of 2 newcomers heard nothing for {PATIENCE} s", "both were answered or refused")
