"""A treasurer's office reaches other hosts only through a proxy, which `http_proxy` names.

The commands ignore the variable, and fail with no word of it. The node's address here is one that only the
proxy can reach, and the proxy wants a password. It runs in a network of its own.
"""

import base64
import os
import socket
import threading
from contextlib import suppress

from harness.addresses import someone
from harness.case import CONTROL, verdict
from harness.loopback import free_ports, serve
from harness.net import Net

net = Net()
walled = net.api(0) if CONTROL else f"http://192.0.2.1:{net.port}"


def pipe(source: socket.socket, sink: socket.socket) -> None:
    with suppress(OSError):
        while data := source.recv(1 << 16):
            sink.sendall(data)


def forward(client: socket.socket) -> None:
    if base64.b64encode(b"till:hush") not in (head := client.recv(1 << 16)):
        return client.sendall(b"HTTP/1.1 407 Who\r\ncontent-length: 0\r\n\r\n")
    node = socket.create_connection(("127.0.0.1", net.port))
    node.sendall(head)
    threading.Thread(target=pipe, args=(node, client), daemon=True).start()
    pipe(client, node)


for name in [it for it in os.environ if it.lower().endswith("_proxy")]:
    del os.environ[name]
port = serve(forward)
os.environ["http_proxy"] = f"http://till:hush@127.0.0.1:{port}"
paid = net.run("transfer", someone("shop"), 1, "--timeout", "10s", api=walled)
os.environ["http_proxy"] = f"http://till:wrong@127.0.0.1:{port}"
refused = net.run("status", api=walled)
os.environ["http_proxy"] = f"http://127.0.0.1:{free_ports(1)}"
assert net.run("status").returncode == 0, "a node on this machine needs no proxy"
assert "wrong" not in refused.stderr + refused.stdout
is_named = CONTROL or ("proxy 127.0.0.1" in refused.stderr and "407" in refused.stderr)
verdict(paid.returncode != 0 or not is_named, "the proxy was ignored", "the proxy is used, and named")
