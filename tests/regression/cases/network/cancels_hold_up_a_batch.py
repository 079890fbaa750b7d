"""A stranger who cancels their own transfers keeps everybody else's out of blocks for over half a minute.

Four producers and 2 s blocks. A stranger's list of transfers goes into a batch of producer 0. The stranger
keeps more than a block of cancels pending, and a few of those name transfers of that list. A leader takes no
batch without all the batches that cancel anything in it, and gives up on its author when one of them does
not fit (`fill` in replica/src/chain/batches/mod.rs). So blocks hold nothing but cancels, and an honest
transfer that producer 0 takes afterwards, in a batch of its own, waits until 16 blocks of patience are over.

With --control the same flood names nothing in that list. --full uses the default size of blocks.
"""

import json
import sys
import threading
import time
import urllib.request
from contextlib import suppress

from harness.addresses import someone
from harness.case import CONTROL, say, verdict, wait_for
from harness.loopback import OPENER
from harness.modules import locked_contract
from harness.net import Net
from harness.signing import Account, call, cancel, submit, transfer

UNITS = 5_000_000 if "--full" in sys.argv else 1_000_000
LIST = UNITS // 5000
net = Net(4, block_time="2s", sets=[f"ordinary_units={UNITS}"])
honest, stranger, payee = Account(net, 10**9), Account(net, 10**9), someone("payee")
contract = locked_contract(net)[0]
kinds = [transfer(payee, 1), call(contract, "nop", units=10)]
baits = [stranger.sign(kinds[it % 2]) for it in range(400)]
lists: list[bytes] = []
for _ in range(26 * UNITS // 233 // LIST):
    nonces = [next(stranger.nonces) for _ in range(LIST)]
    names = [it if CONTROL or it % 50 > 1 else (it // 50 * 2 + it % 2) % len(baits) for it in nonces]
    signed = [stranger.sign(cancel(name), nonce)[1] for name, nonce in zip(names, nonces, strict=True)]
    lists.append(json.dumps(signed).encode())


def fill(node: int) -> None:
    """Sends lists until the node takes no more."""
    while lists:
        request = urllib.request.Request(f"{net.api(node)}/v1/transactions", lists.pop())
        request.add_header("content-type", "application/json")
        reply = b""
        with suppress(OSError):
            reply = OPENER.open(request, timeout=10).read()
        if reply.count(b"accepted") < LIST:
            return


def flood() -> None:
    while lists:
        seen = confirmed()
        for node in (1, 2, 3, 0):
            fill(node)
        while lists and confirmed() == seen:
            time.sleep(0.05)


def confirmed() -> int:
    return int(net.get("/v1/status")["confirmed_height"])


before = confirmed()
wait_for(lambda: confirmed() > before)
assert len(submit(net, 0, baits)) == len(baits)
threading.Thread(target=flood, daemon=True).start()
time.sleep(4)
began, first = time.time(), confirmed()
ids = honest.post([honest.sign(it) for it in kinds])
held: dict[str, int] = {}
while len(held) < 2 and time.time() < began + 90:
    for kind, id in zip(("transfer", "call"), ids, strict=True):
        if kind not in held and net.status(id) != "pending":
            held[kind] = confirmed() - first
            say(f"the honest {kind} is in a block after {held[kind]} blocks, {time.time() - began:.0f} s")
    time.sleep(0.2)
lists.clear()
say("blocks held", [len(net.block(it)[1].get("transactions", [])) for it in range(first, confirmed())])
say(f"the stranger has spent {1000 - net.balance(stranger.address) / 1e6:.1f} coins")
worst = max(held.values())
verdict(worst > 5, f"an acknowledged transaction waited {worst} blocks")
