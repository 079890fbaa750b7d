"""Behind a balancer that repeats POSTs, `treasury withdraw` is refused, and running it again pays twice.

A follower stores the withdrawal and crashes before it answers. A block spends the officer's last coins, so
the producer, which nginx tries next, says `cannot_pay`. The command drops its note, which `transfer` would
keep. The officer gets coins and runs the same command on the same machine, and the follower restarts. With
--control nginx repeats no POST.
"""

import socket
import threading
import time
from contextlib import suppress

from harness.addresses import sheet, someone
from harness.balancer import balancer
from harness.case import CONTROL, say, verdict, wait_for
from harness.laggard import Laggard
from harness.loopback import serve

link = Laggard(block_time="2s")
net, payee = link.net, someone("payee")
treasury = net.treasury(sheet([("ann", someone("ann"), 1)]))["treasury"]
key, officer = net.officer(100)
net.json("treasury", "officers", treasury, officer, "--threshold", 1)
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
                wait_for(lambda: net.balance(officer) < 10**6)
                say("the follower stored the withdrawal, and crashed before this left:", data[:15])
                break
            proxy.sendall(data)
        proxy.shutdown(socket.SHUT_RDWR)


repeats = "" if CONTROL else "non_idempotent"
servers = [f"127.0.0.1:{serve(relay)}", f"127.0.0.1:{net.port} backup"]
api = balancer(servers, f"proxy_buffering off; proxy_next_upstream error timeout {repeats};")
withdraw = ("treasury", "withdraw", treasury, payee, 100)
height = net.height()
wait_for(lambda: net.height() > height)
nearly_all = f"{(net.balance(officer) - 100) / 10**6:.6f}"
net.json("transfer", someone("savings"), nearly_all, "--wait", "none", key=key)
first = net.run(*withdraw, api=api, key=key)
assert first.returncode != 0 and not net.alive(1)
net.json("transfer", officer, 100)
net.run(*withdraw, api=api, key=key)
link.cut = False
net.start(1)
assert net.ready(1) == "ready"
time.sleep(10)
got = net.balance(payee) // 10**6
verdict(got > 100, f"one withdrawal of 100 coins paid {got}", f"the payee has {got} coins")
