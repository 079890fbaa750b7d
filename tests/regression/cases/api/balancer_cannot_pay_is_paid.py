"""Behind a balancer that repeats POSTs, `transfer` says "too few coins" of a payment that a node has stored.

A till's key holds 150 coins, and has a payment of 100 pending at the producer. A second payment of 100 goes
through nginx to the follower, which knows nothing of the first, stores it, and crashes before it has replied
or passed it on. nginx repeats the request at the producer, which says `cannot_pay`. The client takes that for
certain, and the command deletes its note. The operator tops the key up and runs the command again, as the
message suggests. The follower restarts, and the payee is paid twice. With --control nginx repeats no POST.
"""

import socket
import threading
import time
from contextlib import suppress

from harness.addresses import someone
from harness.balancer import balancer
from harness.case import CONTROL, WORK, say, verdict, wait_for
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
say("notes left:", len(list((WORK / "state").rglob("*.json"))))
net.json("transfer", till, 1000)
net.run("transfer", payee, 100, api=api, key=key)
link.cut = False
net.start(1)
assert net.ready(1) == "ready"
time.sleep(8)
got = net.balance(payee) // 10**6
verdict(got > 100, f"a refused transfer was paid: the payee has {got} coins", f"the payee has {got} coins")
