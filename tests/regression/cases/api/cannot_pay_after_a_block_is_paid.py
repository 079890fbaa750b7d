"""Behind a balancer that repeats POSTs, `transfer` still says "too few coins" of a payment that is then
made.

As F157, but the block that holds the till's other payment comes between nginx's two tries. The producer's
`cannot_pay` then has no `retry_after_ms`, and the command takes it for certain. Nothing is run again. The
till gets its takings, the follower restarts, and the refused payment is made. With --control nginx
repeats no POST, and the command says that the outcome is unknown.
"""

import socket
import threading
import time
from contextlib import suppress

from harness.addresses import someone
from harness.balancer import balancer
from harness.case import CONTROL, say, verdict, wait_for
from harness.laggard import Laggard
from harness.loopback import serve

link = Laggard(block_time="2s")
net, payee = link.net, someone("payee")
key, till = net.user(150)
time.sleep(3)


def relay(proxy: socket.socket) -> None:
    with suppress(OSError), proxy, socket.create_connection(("127.0.0.1", net.port + 2)) as node:
        request = proxy.recv(1 << 16)
        submits = request.startswith(b"POST /v1/transactions")
        link.cut |= submits
        node.sendall(request)

        def forward() -> None:
            with suppress(OSError):
                while data := proxy.recv(1 << 16):
                    node.sendall(data)

        threading.Thread(target=forward, daemon=True).start()
        while data := node.recv(1 << 16):
            if submits:
                net.kill(1)
                wait_for(lambda: net.balance(till) < 100 * 10**6)
                say("the follower stored the transfer, and crashed before this left:", data[:15])
                break
            proxy.sendall(data)
        proxy.shutdown(socket.SHUT_RDWR)


repeats = "" if CONTROL else "non_idempotent"
servers = [f"127.0.0.1:{serve(relay)}", f"127.0.0.1:{net.port} backup"]
api = balancer(servers, f"proxy_buffering off; proxy_next_upstream error timeout {repeats};")
height = net.height()
wait_for(lambda: net.height() > height)
net.json("transfer", someone("supplier"), 100, "--wait", "none", key=key)
first = net.run("transfer", payee, 100, api=api, key=key)
assert first.returncode != 0 and not net.alive(1)
net.json("transfer", till, 1000)
link.cut = False
net.start(1)
assert net.ready(1) == "ready"
time.sleep(8)
got = net.balance(payee) // 10**6
refused = "too few coins" in first.stderr and "unknown" not in first.stderr
verdict(refused and got, f"a refused transfer was paid: the payee has {got} coins", "the answer was true")
