"""One request that is never answered ends a Rust wait with no retry, whatever its time-out, although the node
is well.

`transfer --timeout 10m` waits at 2 s blocks. A relay (a NAT, a balancer with one paused backend) swallows one
status request and leaves that connection open. Every other connection works. The request's time-out and the
patience are both 30 s and start together, so it is never tried again: "outcome unknown", exit 1. With
--control the relay closes that connection instead.
"""

import socket
import threading
import time
from contextlib import suppress

from harness.addresses import someone
from harness.case import CONTROL, say, verdict
from harness.loopback import serve
from harness.net import Net

net = Net(block_time="2s")
lost: list[float] = []


def relay(client: socket.socket) -> None:
    def back() -> None:
        with suppress(OSError):
            while data := node.recv(1 << 16):
                client.sendall(data)

    node = socket.create_connection(("127.0.0.1", net.port))
    threading.Thread(target=back, daemon=True).start()
    with suppress(OSError):
        while data := client.recv(1 << 16):
            if data.startswith(b"GET /v1/transactions/"):
                lost.append(time.time())
                if len(lost) == 1:
                    time.sleep(0 if CONTROL else 999)
                    client.shutdown(socket.SHUT_RDWR)
                    return
            node.sendall(data)


done = net.run("transfer", someone("shop"), 5, "--timeout", "10m", api=f"http://127.0.0.1:{serve(relay)}")
say("status requests made:", len(lost), "; the shop has", net.balance(someone("shop")))
verdict(done.returncode, "it gave up with no retry", "it tried again")
