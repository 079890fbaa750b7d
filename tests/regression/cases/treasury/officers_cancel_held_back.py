"""While receipts are slow, a leader leaves an officer's cancel out of the block that holds its target.

Default genesis, four producers, each on an uplink of 2 Mbit/s and with 300 transfers a second from its
clients. An officer of a reserved treasury sends a transfer to producer 0, and its cancel a slot later, 1.1 s
before the next block. A leader whose receipts are slow leaves out the others' newest batches "but for
cancels". It knows those by the kind Urgent (`newest_of_others` in replica/src/chain/batches/mod.rs), and an
officer's have the kind Reserved. So the transfer is made, and the cancel comes a block later and fails.

With --control the sender is no officer.
"""

import threading
import time

from harness.addresses import someone
from harness.case import CONTROL, WORK, broken, say, sh, verdict
from harness.cluster import Cluster
from harness.signing import Account, cancel, submit, transfer

net = Cluster(4, block_time="2s")
sheet = WORK / "members.csv"
sheet.write_text(f"member,address,shares\nann,{someone('ann')},1\n")
assert net.get(f"/v1/contracts/{net.treasury(sheet)['treasury']}")["reserved"]
sender = Account(net, 10**12) if CONTROL else Account(net)
crowd = [Account(net, 10**12) for _ in range(4)]
for i in range(4):
    sh(*net.inside(i), "sh", "-c", "tc qdisc add dev eth0 root tbf rate 2mbit burst 16k latency 2s")
over = threading.Event()


def wait_until(seconds_into_slot: float) -> None:
    time.sleep((seconds_into_slot - time.time()) % 2)


def load(i: int) -> None:
    while not over.is_set():
        payments = [crowd[i].sign(transfer(someone(f"{time.time()}"), 1)) for _ in range(600)]
        wait_until(1.65)
        submit(net, i, payments)


for i in range(4):
    threading.Thread(target=load, args=[i], daemon=True).start()
time.sleep(4)
sent = []
for nonce in range(10**6, 10**6 + 12):
    wait_until(1.4)
    (payment,) = submit(net, 0, [sender.sign(transfer(someone("payee"), 1), nonce)])
    wait_until(0.9)
    (undo,) = submit(net, 0, [sender.sign(cancel(nonce), nonce + 100)])
    sent.append((payment, undo, time.time()))
over.set()
timely = lost = 0
for payment, undo, accepted in sent:
    paid, undone = net.ended(payment), net.ended(undo)
    block = net.block(paid["ended_height"])[1]
    if (early := block["time"] / 1000 - accepted) > 0.5:
        timely, lost = timely + 1, lost + (paid["status"] == "succeeded")
        say(
            f"cancelled {early:.1f} s before block {block['height']} of producer {block['producer']}:",
            f"the transfer {paid['status']}, and the cancel {undone['status']} in {undone['ended_height']}",
        )
if not timely:
    broken("no transfer waited for a second block")
verdict(lost, f"{lost} of {timely} timely cancels lost", f"all {timely} timely cancels won")
