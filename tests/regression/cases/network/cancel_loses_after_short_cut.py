"""In a halt, a cancel that a producer accepted loses to a block that is proposed seconds later.

Four producers, of which one is down. Producer 2's network drops out for 7 s, which halts the chain, and
meanwhile it acknowledges a transfer. The sender cancels through producer 0, as the README advises for a halt.
That is accepted, and is with producer 1 at once. Four seconds later the network is back. Nothing is sent to a
producer that is quiet (`recipient_links` in replica/src/pool/mod.rs), so producer 2 lacks the
cancel. If the turn is its own, it proposes the transfer before the repair reaches it, and the two that hold
the cancel vote for that block. `woke_ms` in replica/produce.rs guards against this only after a pause of the
process. It is a race between TCP's retransmissions on the lanes of one link, so it takes several attempts.

With --control the cancel is given to producer 2.
"""

import time

from harness.addresses import someone
from harness.case import CONTROL, say, verdict, wait_for
from harness.cluster import Cluster
from harness.signing import COIN, Account, cancel, store, submit, transfer

net = Cluster(4, block_time="2s")
payer = Account(net, 100 * COIN)
net.kill(3)
for attempt in range(8 if CONTROL else 30):
    height = net.height()
    wait_for(lambda: net.height() > height and net.block(net.height())[1]["producer"] == 2)  # noqa: B023
    time.sleep(0.3)
    payee = someone(f"shop{attempt}")
    payment = payer.sign(transfer(payee, 5 * COIN))
    undo = payer.sign(cancel(payment[1]["nonce"]))
    net.isolate(2)
    time.sleep(2.3)
    assert store(net, 2, [payment]) and submit(net, 2 if CONTROL else 0, [undo])
    accepted, halted = time.time(), net.height()
    time.sleep(4.1 + attempt % 4 * 0.15)
    assert net.height() == halted
    net.cut([])
    paid, undone = net.ended(payment[0], 60), net.ended(undo[0], 60)
    block = net.block(paid["ended_height"])[1]
    late = block["time"] / 1000 - accepted
    say(
        f"halt at {halted}: the transfer {paid['status']} in block {block['height']}, which producer",
        f"{block['producer']} made {late:.1f} s after the cancel was accepted; the cancel {undone['status']}",
    )
    if paid["status"] == "succeeded" and late > 1:
        verdict(True, f"a cancel lost to a block that was proposed {late:.1f} s after a producer accepted it")
verdict(False, "every cancel won")
