"""Among 21 producers, a crowd of large calls keeps some producers' waiting calls out of every block.

Two contracts are locked. A crowd calls the first through every producer, with calls so large that a block
has room for four. Members each send one call of that size to the second. Which producer comes first moves
on by seven for each block, so among 21 (or 28, 35, ...) only three ever do, and nine are never served while
the crowd lasts. With --control there are 22 producers.
"""

import threading
import time

from harness.case import CONTROL, say, until, verdict, wait_for
from harness.modules import SPIN, module
from harness.net import Net
from harness.signing import COIN, Account, call, deploy, submit, transfer

PRODUCERS, DATA, BLOCKS = 22 if CONTROL else 21, bytes(12_000), 70

net = Net(PRODUCERS, block_time="1s", sets=["ordinary_units=100000"])
rich, members = Account(net), [Account(net, 0) for _ in range(PRODUCERS)]
crowded, quiet = rich.contract(0), rich.contract(1)
net.ended(rich.send(*[deploy(module(SPIN))] * 2, *(transfer(it.address, COIN) for it in members))[-1])
rich.send(*(call(it, "main", units=10**10) for it in (crowded, quiet)))
wait_for(lambda: net.get(f"/v1/accounts/{quiet}").get("locked"))
taken: list[list[str]] = [[] for _ in range(PRODUCERS)]


def crowd(i: int) -> None:
    while True:
        signed = rich.sign(call(crowded, "nop", DATA, 10))
        while not submit(net, i, [signed]):
            time.sleep(0.15)
        taken[i].append(signed[0])


for i in range(PRODUCERS):
    threading.Thread(target=crowd, args=(i,), daemon=True).start()
assert net.reach(net.height() + 10)
sent: dict[str, int] = {}
for i, member in enumerate(members):
    sent |= dict.fromkeys(submit(net, i, [member.sign(call(quiet, "nop", DATA, 10))]), i)
say(len(sent), "lone calls were accepted")
last = net.height() + BLOCKS
until(lambda: net.height() > last or all(net.status(id) == "waiting" for id in sent), 240, 1)
say("accepted of the crowd:", [len(it) for it in taken])
say("in blocks:", [sum(net.status(id) == "waiting" for id in it) for it in taken])
left = [i for id, i in sent.items() if net.status(id) != "waiting"]
verdict(left, f"after {BLOCKS} blocks, none holds the lone calls of producers {left}", "all are in blocks")
