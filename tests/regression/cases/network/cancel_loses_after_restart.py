"""After a restart in a halt, the first block pays a transfer whose cancel a producer accepted long before.

Default genesis, four producers, two of them down. Producer 0 accepts a transfer, and producer 1 its cancel,
which reaches producer 0 too. Both are restarted on their own disks, and are linked for 4 s before producer 2
returns. The leader, producer 0, has asked producer 1 to flush its cancels. That one answered "done" with
none, since a node that is not ready seals nothing (`flush` in crates/replica/src/pool/flush.rs, `seal` in
mempool/outbox.rs), and one that is restarted in a halt is not ready. The leader seals its own transfer as it
builds, and the cancel comes a block later.

--control leaves the restart out. --term stops them with SIGTERM, and not SIGKILL.
"""

import sys
import time

from harness.addresses import someone
from harness.case import CONTROL, say, verdict, wait_for
from harness.net import Net
from harness.signing import Account, cancel, submit, transfer

net = Net(4, block_time="2s")
payer, lost, tries = Account(net, 10**12), 0, 4
for attempt in range(tries):
    payment = payer.sign(transfer(someone(f"payee{attempt}"), 1000))
    undo = payer.sign(cancel(payment[1]["nonce"]))
    wait_for(lambda: net.block(net.height())[1]["producer"] == 1)
    net.kill(2, 3)
    time.sleep(7)
    halted = net.height()
    assert submit(net, 0, [payment]) and submit(net, 1, [undo])
    time.sleep(2)
    if not CONTROL:
        (net.stop if "--term" in sys.argv else net.kill)(0, 1)
        net.start(0)
        net.start(1)
    time.sleep(4)
    assert net.height() == halted
    net.start(2)
    paid, undone = net.ended(payment[0], 30), net.ended(undo[0], 30)
    leader = net.block(paid["ended_height"])[1]["producer"]
    say(
        f"halt at {halted}. The transfer {paid['status']} in block {paid['ended_height']} by {leader},",
        f"and its cancel {undone['status']} in block {undone['ended_height']}",
    )
    lost += paid["status"] == "succeeded"
    net.start(3)
    assert net.whole(3)
verdict(lost, f"{lost} of {tries} cancelled transfers were paid", "every cancel won")
