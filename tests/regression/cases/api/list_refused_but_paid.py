"""A list of payments is refused as a whole with 429 `busy`, and the payments are made all the same.

The node can still refuse a request after it has put its transactions on disk: - by default: the reply does
not fit the budget for replies, which slow readers hold; - with --reads: the list holds one transaction that
is refused for good, which the node then looks up in its lane for reads, and a crowd of readers has filled
that. This is a race: it shows about every other run. A sender cannot tell this from the 429 that comes before
anything was taken. The Rust client and the bench take a whole request's `busy` for certain.
"""

import asyncio
import resource
import socket
import sys
import threading
import time
from contextlib import suppress

from harness.addresses import someone
from harness.case import CONTROL, capture, say, verdict
from harness.loopback import http
from harness.net import Net
from harness.signing import COIN, Account, Json, transfer

READS = "--reads" in sys.argv
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
net = Net(block_time="2s")
sender, url = Account(net, 100_000 * COIN), net.api(0) + "/v1/transactions"


def pay(to: str, amount: int = 1) -> Json:
    return sender.sign(transfer(to, amount))[1]


def settle() -> None:
    height, deadline = net.height(), time.time() + 60
    while (net.height() < height + 3 or height < 0) and time.time() < deadline:
        height = net.height() if height < 0 else height
        time.sleep(0.2)


def slow_readers(path: str) -> list[socket.socket]:
    """Asks for a block over thin links that have stalled, until the node has no room for another reply."""
    held: list[socket.socket] = []
    while len(held) < 3000 and (len(held) % 20 or http(net.api(0) + path)[0] != 429):
        held.append(it := socket.socket())
        it.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        it.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 536)
        it.connect(("127.0.0.1", net.port))
        it.sendall(f"GET {path} HTTP/1.1\r\nhost: node\r\n\r\n".encode())
    say(len(held), "clients are slow to read a block")
    return held


def crowd(path: str, seconds: float) -> None:
    async def reader() -> None:
        with suppress(OSError, EOFError):
            source, sink = await asyncio.open_connection("127.0.0.1", net.port)
            while True:
                sink.write(f"GET {path} HTTP/1.1\r\nhost: node\r\n\r\n".encode())
                head = await source.readuntil(b"\r\n\r\n")
                await source.readexactly(int(capture(r"content-length: (\d+)", head.decode())))
                await asyncio.sleep(0.1 * head.startswith(b"HTTP/1.1 429"))

    async def everybody() -> None:
        await asyncio.wait([asyncio.create_task(reader()) for _ in range(5000)], timeout=seconds)

    asyncio.run(everybody())


first = http(url, [pay(someone("earlier")) for _ in range(2500)], timeout=30)[1]["transactions"]
settle()
block = net.get(f"/v1/transactions/{first[1250]['id']}")["ended_height"]
answers = {}
if READS:
    readers = threading.Thread(
        target=crowd, args=(f"/v1/accounts/{someone('earlier')}/history?limit=1", 0 if CONTROL else 8)
    )
    readers.start()
    for i in range(30):
        time.sleep(0.2)
        answers[someone(f"payee {i}")] = http(
            url, [pay(someone(f"payee {i}")), pay(sender.address, 10**30)], timeout=30
        )
    readers.join()
else:
    payroll = [pay(someone("payee")) for _ in range(6000)]
    held = [] if CONTROL else slow_readers(f"/v1/blocks/{block}/outcomes")
    answers[someone("payee")] = http(url, payroll, timeout=30)
    for it in held:
        it.close()
settle()
refused = {payee: answer for payee, answer in answers.items() if answer[0] == 429}
paid = {payee: net.balance(payee) for payee in refused if net.balance(payee)}
say(f"{len(refused)} of {len(answers)} lists were refused:", {it[1]["message"] for it in refused.values()})
verdict(
    paid, f"{sum(paid.values())} payments of refused lists are final", "no payment of a refused list was made"
)
