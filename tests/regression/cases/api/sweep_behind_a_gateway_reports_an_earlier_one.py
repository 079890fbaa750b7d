"""A payment of a key's whole balance reports an earlier one as its own, if no nonce can be read.

A job, in a new container each time, passes on all that a key holds. A gateway answers each read of a nonce
with 502. Both payments then have the series' first name and no mark, so the second is the first's very
transaction. With --control the gateway passes everything on.
"""

import os
import socket
from contextlib import suppress
from threading import Thread

from harness.case import CONTROL, WORK, verdict
from harness.loopback import serve
from harness.net import Net
from harness.signing import COIN

net = Net()


def gateway(client: socket.socket) -> None:
    def answer() -> None:
        with suppress(OSError):
            while data := node.recv(1 << 16):
                client.sendall(data)

    with suppress(OSError), client, socket.create_connection(("127.0.0.1", net.port)) as node:
        Thread(target=answer, daemon=True).start()
        while data := client.recv(1 << 16):
            if b"/nonces/" in data and not CONTROL:
                client.sendall(b"HTTP/1.1 502 Bad Gateway\r\ncontent-length: 0\r\n\r\n")
            else:
                node.sendall(data)


payee, (key, account) = net.payee("savings"), net.officer(1)
api, reported = f"http://127.0.0.1:{serve(gateway)}", 0
for run in "first", "second":
    if net.balance(account) < 20 * COIN:
        net.json("transfer", account, f"{20 - net.balance(account) / COIN:.6f}", "--id", run)
    os.environ["XDG_STATE_HOME"] = str(WORK / run)
    done = net.run("transfer", payee, "19.999945", key=key, api=api)
    if "Add --id NAME" in done.stderr:
        done = net.run("transfer", payee, "19.999945", "--id", run, key=key)
    reported += done.returncode == 0
paid = round(net.balance(payee) / (20 * COIN))
assert paid == 2 or not CONTROL
verdict(reported > paid, "two runs each reported a new payment, and one was made", "each report is true")
