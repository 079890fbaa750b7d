"""Sending final transfers again, as every client that fails over does, takes a node's reads away from all.

Each repeat makes the node read the outcomes of the whole block that holds it, one reader at a time,
and the work goes on after its client has left. It costs the sender nothing, and needs no key.
With --rivals the flood is of other transfers with the same nonces, whose refusals do need those blocks.
"""

import random
import subprocess
import sys
import threading
import time

from harness.addresses import someone
from harness.case import CONTROL, WORK, say, spawn, until, verdict
from harness.loopback import http
from harness.net import Net
from harness.signing import COIN, Account, transfer

LISTS, EACH = 12, 4000
BUSY = """seed = 1
duration = "24s"
network = { producers = 1 }
load = { rate = 20_000, senders = 2_000, request_size = 50 }
"""

net = Net(block_time="2s")
url, funding = net.api(0) + "/v1/transactions", net.json("transfer", someone("bystander"), 1)["id"]
payer = Account(net, 100_000 * COIN)
paid = [payer.sign(transfer(someone("shop"), 1)) for _ in range(EACH)]
(WORK / "busy.toml").write_text(BUSY)
command = net.command("bench", WORK / "busy.toml")
bench = spawn(*command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
assert bench.stderr and any("load begins" in line for line in bench.stderr), "the bench did not start"
for first in range(0, EACH, EACH // 20):
    payer.post(paid[first : first + EACH // 20])
    time.sleep(1)
bench.wait()
assert net.balance(someone("shop")) == EACH
say(EACH, "transfers are final, in ten busy blocks")

if "--rivals" in sys.argv:
    paid = [payer.sign(transfer(someone("other"), 1), it["nonce"]) for _, it in paid]
random.Random(1).shuffle(paid)
verdicts: list[str] = []


def send(signed: list[object]) -> None:
    status, reply = http(url, signed, 3)
    verdicts.extend(it["verdict"] for it in (reply["transactions"] if status == 200 else []))


def new() -> list[object]:
    return [payer.sign(transfer(someone("shop"), 1))[1] for _ in range(EACH)]


lists = [new() if CONTROL else [it for _, it in paid] for _ in range(LISTS)]
clients = [threading.Thread(target=send, args=(it,)) for it in lists]
for client in clients:
    client.start()
for client in clients:
    client.join()
left = time.time()
say(LISTS, "clients have sent", EACH, "each, and have left with", len(verdicts), "verdicts:", *set(verdicts))
assert CONTROL or set(verdicts) <= {"refused" if "--rivals" in sys.argv else "known"}
until(lambda: http(f"{url}/{funding}", timeout=1)[0] == 200, 120, 0.2)
seconds = time.time() - left
verdict(seconds > 2, f"a bystander got an old transaction's status {seconds:.1f} s later")
