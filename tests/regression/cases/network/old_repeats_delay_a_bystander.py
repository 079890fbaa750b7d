"""A stranger copies a million senders' final transfers from old blocks, and sends them again without pause.

A bystander's payments through the same node then get no answer. Their p99 must stay within 10% of the usual.
The node takes --cores, and the flood and the bench the others.
"""

import random
import threading
import time
from collections import Counter
from http.client import HTTPConnection
from statistics import mode

from harness.bench import Bench
from harness.case import CONTROL, say, verdict
from harness.cores import options, start_on, take_cores
from harness.net import Net

given = options(cores=2, senders=1_000_000, rate=30_000, connections=32, request_size=1_000)
net = Net(block_time="2s", start=False)
start_on(net, take_cores(given.cores))
assert net.ready(0) == "ready"
crowd = f'accounts = {given.senders}, senders = {given.senders}, keys = "uniform", request_size = 50'
seconds = 2 * given.senders // given.rate
Bench(net, f'duration = "{seconds}s"\nload = {{ rate = {given.rate}, {crowd} }}').report()
BINARY = {"content-type": "application/octet-stream", "accept": "application/octet-stream"}


def ask(connection: HTTPConnection, path: str, body: bytes | None = None) -> tuple[int, bytes]:
    connection.request("GET" if body is None else "POST", path, body, BINARY)
    reply = connection.getresponse()
    return reply.status, reply.read()


def copy_transfers() -> list[bytes]:
    """Each transaction begins with the chain's id, and nearly all are transfers of one length."""
    chain, connection = bytes.fromhex(net.get("/v1/genesis")["chain"]), HTTPConnection("127.0.0.1", net.port)
    blocks = (ask(connection, f"/v1/blocks/{height}/raw")[1] for height in range(1, net.height()))
    rests = [rest for block in blocks for rest in block.split(chain)[1:]]
    length = mode(map(len, rests))
    return [chain + rest for rest in rests if len(rest) == length]


old = copy_transfers()
say(len(old), "transfers of", len({it[16:48] for it in old}), "senders are final")
random.Random(1).shuffle(old)
size, verdicts, over = given.request_size, Counter[str](), threading.Event()
count = size.to_bytes(4, "little")
lists = [count + b"".join(old[at : at + size]) for at in range(0, len(old) - size, size)]


def flood() -> None:
    """It heeds no time to retry."""
    connection = HTTPConnection("127.0.0.1", net.port, timeout=60)
    while not over.is_set():
        status, reply = ask(connection, "/v1/transactions", random.choice(lists))
        # 0 is `accepted`, and 1 is `known`.
        assert status != 200 or reply[4] != 0
        verdicts["known" if reply == count + b"\1" * size else "put off"] += size


bench = Bench(net, 'duration = "80s"\nload = { rate = 200, accounts = 4_000, senders = 400 }')
bench.sleep_until(40)
for _ in range(0 if CONTROL else given.connections):
    threading.Thread(target=flood, daemon=True).start()
time.sleep(40)
over.set()
report = bench.report()
waits = report["windows_p99_ms"]
say("the p99 of each stage in ms:", {it["stage"]: it["p99_ms"] for it in report["stages"]})
say("the flood got, a second:", {name: it // 40 for name, it in verdicts.items()})
say("the bystander's p99 in ms, in each 10 s:", *waits)
usual, beside = max(waits[:3]), max(waits[4:])
verdict(beside > 1.1 * usual, f"the bystander's p99 is {beside} ms, where {usual} is usual")
