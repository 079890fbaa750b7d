"""Behind a balancer that passes a failed POST to the next node, a transfer that is on a node's disk is
reported as refused, and a rerun pays twice.

docs/reference/api.md says that any request may be repeated, so nginx has `proxy_next_upstream error timeout
non_idempotent`. The producer stores the transfer and crashes before its reply leaves. nginx repeats the
request at the second node, which has just started and answers `not_ready`. The client takes that for a plain
refusal, and the command deletes its note. The producer comes back and pays, and so does the rerun. A relay
before the producer times the crash. With --control nginx does not repeat POSTs.
"""

import re
import socket
import threading
import time
from contextlib import suppress

from harness.addresses import someone
from harness.balancer import balancer
from harness.case import CONTROL, WORK, say, verdict
from harness.loopback import http, serve
from harness.net import Net

net, payee, armed = Net(1, 1, block_time="2s"), someone("payee"), threading.Event()
net.json("transfer", someone("one coin"), 1)
unit = net.balance(someone("one coin"))


def relay(proxy: socket.socket) -> None:
    with suppress(OSError), proxy, socket.create_connection(("127.0.0.1", net.port)) as node:
        request = proxy.recv(1 << 16)
        node.sendall(request)

        def forward() -> None:
            with suppress(OSError):
                while data := proxy.recv(1 << 16):
                    node.sendall(data)

        threading.Thread(target=forward, daemon=True).start()
        while data := node.recv(1 << 16):
            if armed.is_set() and re.match(rb"POST /v1/transactions[ ?]", request):
                armed.clear()
                net.kill(0, 1)  # A power cut, after which the follower is back first.
                net.start(1)
                while http(net.api(1) + "/v1/status")[0] != 200 and net.alive(1):
                    time.sleep(0.02)
                say("the producer stored the transfer, and crashed before its reply left")
                break
            proxy.sendall(data)
        proxy.shutdown(socket.SHUT_RDWR)


repeats = "" if CONTROL else "non_idempotent"
servers = [f"127.0.0.1:{serve(relay)}", f"127.0.0.1:{net.port + 2} backup"]
api = balancer(servers, f"proxy_buffering off; proxy_next_upstream error timeout {repeats};")
armed.set()
first = net.run("transfer", payee, 100, api=api)
say("notes left:", len(list((WORK / "state").rglob("*.json"))))
net.start(0)
assert first.returncode != 0 and [net.ready(0), net.ready(1)] == ["ready"] * 2
time.sleep(11)
net.run("transfer", payee, 100, api=api)
got = net.balance(payee) // unit
verdict(got != 100, f"the command has succeeded once, and the payee has {got} coins")
