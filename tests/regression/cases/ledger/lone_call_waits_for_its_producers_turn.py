"""Among 60 producers, a lone call waits for dozens of blocks behind a crowd at another contract.

Two contracts are locked. A crowd calls the first through every producer, faster than blocks park such calls.
Members each send one small call to the second. At most two blocks' worth of the crowd should be ahead of it.
But a block has room for the batches of only a few producers, and which of them come first moves on by just
one for each block. So the same few are served again and again, and the rest get nothing meanwhile.
The control sends the same crowd through only four producers.
"""

import itertools
import threading
import time

from harness.case import CONTROL, say, until, verdict, wait_for
from harness.modules import SPIN, module
from harness.net import Net
from harness.signing import COIN, Account, call, deploy, submit, transfer

PRODUCERS, PROMISED_BLOCKS = 60, 15

# Small blocks only make the crowd cheap.
net = Net(PRODUCERS, block_time="2s", sets=["ordinary_units=500000"])
rich, members = Account(net), [Account(net, 0) for _ in range(PRODUCERS)]
crowded, quiet = rich.contract(0), rich.contract(1)
net.ended(rich.send(*[deploy(module(SPIN))] * 2, *(transfer(it.address, COIN) for it in members))[-1])
rich.send(*(call(it, "main", units=10**10) for it in (crowded, quiet)))
wait_for(lambda: net.get(f"/v1/accounts/{quiet}").get("locked"))


def crowd() -> None:
    for i in itertools.cycle(range(4 if CONTROL else PRODUCERS)):
        calls = [rich.sign(call(crowded, "nop", bytes(7000), 10)) for _ in range(8)]
        threading.Thread(target=submit, args=(net, i, calls), daemon=True).start()
        time.sleep(0.1)


threading.Thread(target=crowd, daemon=True).start()
time.sleep(14)
sent = {}
for i, member in enumerate(members):
    for id in submit(net, i, [member.sign(call(quiet, "nop", units=10))]):
        sent[id] = net.height()
assert len(sent) > PRODUCERS // 2
say(len(sent), "lone calls were accepted")
until(lambda: all(net.status(id) == "waiting" for id in sent), 240, 1)
held = {id: net.get(f"/v1/transactions/{id}").get("waiting") or {} for id in sent}
waits = sorted(held[id].get("held_height", net.height()) - height for id, height in sent.items())
say("blocks until a block held each:", waits)
verdict(waits[-1] > 2 * PROMISED_BLOCKS, f"the slowest lone call reached a block after {waits[-1]} blocks")
