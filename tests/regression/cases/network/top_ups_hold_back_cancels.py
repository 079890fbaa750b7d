"""A stranger's top-ups keep an accepted cancel in its producer's outbox, and a later block makes the payment.

Sixteen producers, 2 s blocks, no fault. After a block a stranger gives each producer a quarter of a block
of top-ups, which are heavy and cheap, and name no call. A payer sends a transfer to a producer, and then its
cancel, which is accepted: that node holds no other. But urgent batches now weigh over three blocks, and the
node's own over its share, so `may_send` (replica/src/chain/batches/mod.rs) lets it seal no urgent batch.
The transfer is ordinary, and goes out. `would_be_late` (inbox/admit.rs) counts only the node's cancels.

--full uses the default size of blocks. With --control the stranger sends one top-up to each producer.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness.addresses import someone
from harness.case import CONTROL, broken, say, verdict, wait_for
from harness.net import Net
from harness.signing import Account, cancel, submit, top_up, transfer

UNITS = 5_000_000 if "--full" in sys.argv else 500_000
NODES = range(16)
net = Net(len(NODES), block_time="2s", sets=[f"ordinary_units={UNITS}"])
payer, stranger = Account(net, 10**9), Account(net, 10**9)
lost = tried = 0
for attempt in range(3):
    count = 1 if CONTROL else UNITS // 4 // 2039
    crowds = [[stranger.sign(top_up(10**9, 1, 0)) for _ in range(count)] for _ in NODES]
    payment = payer.sign(transfer(someone("payee"), 1000))
    undo = payer.sign(cancel(payment[1]["nonce"]))
    before = net.height()
    wait_for(lambda: net.height() > before)  # noqa: B023
    with ThreadPoolExecutor(len(NODES)) as pool:
        taken = sum(map(len, pool.map(submit, [net] * len(NODES), NODES, crowds)))
    time.sleep(0.8)
    assert submit(net, attempt, [payment]) and submit(net, attempt, [undo])
    accepted = time.time()
    paid, undone = net.ended(payment[0], 40), net.ended(undo[0], 40)
    ahead = net.block(paid["ended_height"])[1]["time"] / 1000 - accepted
    say(
        f"{taken} top-ups. The transfer {paid['status']} in block {paid['ended_height']},",
        f"dated {ahead:.1f} s after its cancel was accepted.",
        f"That {undone['status']} in block {undone['ended_height']}",
    )
    tried += ahead > 0.3
    lost += ahead > 0.3 and paid["status"] == "succeeded"
    wait_for(lambda: all(net.get("/v1/status", i)["pending"] == 0 for i in NODES))
if not tried:
    broken("no cancel was in time")
say(f"the stranger has spent {1000 - net.balance(stranger.address) / 1e6:.2f} coins")
verdict(lost, f"{lost} of {tried} cancelled transfers were paid", "every cancel won")
