"""In a long halt with a trickle of cancels, a producer accepts one that it cannot send, and pays its target.

Twenty producers, ten of them down. Users cancel now and then, so each seal makes a tiny urgent batch. A tiny
batch counts as 1/4,096 of a block (`fill` in replica/src/chain/batches/mod.rs), so after 12,288 of them
`may_send` lets no producer seal another. Admission goes by weight alone (`would_be_late` in inbox/admit.rs),
and accepts on. A cancel then stays in the outbox of the very leader that proposes its target.
Short blocks and many producers only make the halt that it takes shorter.

With --control the trickle ends after 10 s.
"""

import threading
import time

from harness.addresses import someone
from harness.case import CONTROL, say, until, verdict, wait_for
from harness.net import Net
from harness.signing import Account, cancel, submit, transfer

net = Net(20, block_time="500ms", sets=["ordinary_units=2000000"])
payer, users = Account(net, 10**9), [Account(net, 10**9) for _ in range(10)]
net.kill(*range(10, 20))
time.sleep(4)
halted = net.height()
payment = payer.sign(transfer(someone("payee"), 1000))
assert submit(net, 0, [payment])
over = threading.Event()


def trickle(node: int) -> None:
    while not over.wait(0.125):
        submit(net, node, [users[node].sign(cancel(10**9 + next(users[node].nonces)))])


def pending() -> int:
    return sum(int(net.get("/v1/status", i)["pending"]) for i in range(10))


threads = [threading.Thread(target=trickle, args=(it,), daemon=True) for it in range(10)]
for thread in threads:
    thread.start()
until(lambda: net.metrics(0)["outbox_bytes"] > 2000 or pending() > 20_000, 10 if CONTROL else 400, 1)
over.set()
for thread in threads:
    thread.join()
say(
    "pending:",
    [net.get("/v1/status", i)["pending"] for i in range(10)],
    "capacity",
    net.metrics()["capacity_units"],
)
undo = payer.sign(cancel(payment[1]["nonce"]))
assert submit(net, 0, [undo])
time.sleep(5)
say("the cancel was accepted 5 s ago; the outbox holds", net.metrics(0)["outbox_bytes"], "bytes")
assert net.height() == halted
for i in range(10, 20):
    net.start(i)
wait_for(lambda: net.height() > halted, 120)
say("blocks again")
paid, undone = net.ended(payment[0], 100), net.ended(undo[0], 100)
say(
    f"halt at {halted}. The transfer {paid['status']} in block {paid['ended_height']},",
    f"and its cancel {undone['status']} in block {undone['ended_height']}",
)
assert paid["ended_height"] and undone["ended_height"], "they have not ended"
verdict(paid["status"] == "succeeded", "the cancelled transfer was paid", "the cancel won")
