"""With no --timeout, a command whose call is running never gives up while the node is current and makes no
blocks.

docs/reference/api.md: it stops "by default after 2 minutes without progress". cli/src/send.rs counts every
look at a running or waiting call as progress. It was found with a lone producer whose clock was set back,
which no longer stops its blocks. So here a cache in front of the node keeps giving the first status in which
the call runs. With --control it keeps the status in which the call is pending.
"""

import socket
import threading
from contextlib import suppress

from harness.case import CONTROL, spawn, until, verdict, wait_for
from harness.loopback import OPENER, serve
from harness.modules import SPIN, module
from harness.net import Net

net = Net(block_time="500ms")
contract = net.deploy(module(SPIN))
kept: list[bytes] = []


def status(path: str) -> bytes:
    body: bytes = kept[0] if kept else OPENER.open(net.api(0) + path).read()
    if CONTROL or b'"running"' in body:
        kept.append(body)
    return b"HTTP/1.1 200 OK\r\ncontent-length: %d\r\n\r\n%s" % (len(body), body)


def cache(client: socket.socket) -> None:
    def back() -> None:
        with suppress(OSError):
            while data := node.recv(1 << 16):
                client.sendall(data)

    node = socket.create_connection(("127.0.0.1", net.port))
    threading.Thread(target=back, daemon=True).start()
    with suppress(OSError):
        while data := client.recv(1 << 16):
            if data.startswith(b"GET /v1/transactions/"):
                client.sendall(status(data.split()[1].decode()))
            else:
                node.sendall(data)


api = f"http://127.0.0.1:{serve(cache)}"
child = spawn(*net.command("contract", "call", contract, "main", "--max-units", 10**7, api=api))
wait_for(lambda: kept)
assert not until(lambda: child.poll() is not None, 100), "it ended early"
until(lambda: child.poll() is not None, 100)
verdict(child.poll() is None, "it still waits after 200 s without a block", "it gave up")
