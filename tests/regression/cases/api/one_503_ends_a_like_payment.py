"""A second like payment without `--id` fails if a gateway refuses one request, as a limit on their rate does.

The command looks for the series' end, and then reads the last payment again. The gateway answers 503 the
first time that a nonce is read again. With --control it passes everything on.
"""

import re
import socket
from collections import Counter
from contextlib import suppress
from threading import Thread

from harness.case import CONTROL, verdict
from harness.loopback import serve
from harness.net import Net
from harness.signing import COIN

net = Net()
reads: Counter[bytes] = Counter()


def gateway(client: socket.socket) -> None:
    def answer() -> None:
        with suppress(OSError):
            while data := node.recv(1 << 16):
                client.sendall(data)

    with suppress(OSError), client, socket.create_connection(("127.0.0.1", net.port)) as node:
        Thread(target=answer, daemon=True).start()
        while data := client.recv(1 << 16):
            nonces = re.findall(rb"/nonces/\d+", data)
            reads.update(nonces)
            if not CONTROL and any(reads[it] == 2 for it in nonces):
                client.sendall(b"HTTP/1.1 503 Service Unavailable\r\ncontent-length: 0\r\n\r\n")
            else:
                node.sendall(data)


payee, (key, _) = net.payee("shop"), net.officer(10)
before = net.balance(payee)
net.json("transfer", payee, 1, key=key)
second = net.run("transfer", payee, 1, key=key, api=f"http://127.0.0.1:{serve(gateway)}")
assert max(reads.values()) >= 2, "no nonce was read again"
assert net.balance(payee) - before == (1 if second.returncode else 2) * COIN
verdict(second.returncode != 0, "one refused read ended the payment", "the refusal only cost time")
