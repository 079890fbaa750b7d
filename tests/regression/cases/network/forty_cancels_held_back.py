"""While receipts are slow, a leader leaves its own 40 cancels out of the block that pays their targets.

Default genesis, four producers, each on an uplink of 4 Mbit/s and with 500 transfers a second from its
clients. Producer 0 accepts 40 transfers in the middle of the slot before its own turn, and their cancels
0.2 s before that turn. A batch over 4 KiB is in flight until it has receipts, and a leader whose links are
behind holds back all its own batches that are in flight, urgent ones too (`seal_for_block` in
replica/src/pool/outbox.rs). The transfers have long since landed, so it proposes them alone.

With --control there are 10 transfers, whose cancels are under 4 KiB.
"""

import threading
import time

from harness.addresses import someone
from harness.case import CONTROL, broken, say, sh, verdict, wait_for
from harness.cluster import Cluster
from harness.signing import Account, cancel, submit, transfer

count = 10 if CONTROL else 40
net = Cluster(4, block_time="2s")
sender, *crowd = [Account(net, 10**12) for _ in range(5)]
# What goes to clients is not slowed, so that the time of an acknowledgement is known.
SHAPE = """tc qdisc add dev eth0 root handle 1: htb default 2
tc class add dev eth0 parent 1: classid 1:1 htb rate 1gbit quantum 1500
tc class add dev eth0 parent 1: classid 1:2 htb rate 4mbit burst 16k
tc filter add dev eth0 parent 1: protocol ip u32 match ip dst 10.7.0.1/32 flowid 1:1"""
for i in range(4):
    sh(*net.inside(i), "sh", "-ec", SHAPE)


def wait_until(seconds_into_slot: float) -> None:
    time.sleep((seconds_into_slot - time.time()) % 2)


def load(i: int) -> None:
    while True:
        payments = [crowd[i].sign(transfer(someone(f"{time.time()}"), 1)) for _ in range(1000)]
        wait_until(1.55)
        submit(net, i, payments)


for i in range(4):
    threading.Thread(target=load, args=[i], daemon=True).start()
time.sleep(4)
timely = lost = 0
for _ in range(4):
    payments = [sender.sign(transfer(someone("payee"), 1)) for _ in range(count)]
    cancels = [sender.sign(cancel(it["nonce"])) for _, it in payments]
    wait_for(lambda: net.block(net.height())[1]["producer"] == 3)
    wait_until(1.0)
    assert len(submit(net, 0, payments)) == count
    wait_until(1.8)
    assert len(submit(net, 0, cancels)) == count
    accepted = time.time()
    ended = [net.ended(id) for id, _ in payments]
    block, paid = net.block(ended[0]["ended_height"])[1], sum(it["status"] == "succeeded" for it in ended)
    early = block["time"] / 1000 - accepted
    say(
        f"cancelled {early:.2f} s before block {block['height']} of producer {block['producer']}: {paid} paid"
    )
    if block["producer"] == 0 and early > 0.05:
        timely, lost = timely + count, lost + paid
if not timely:
    broken("no list was cancelled just before its producer's turn")
verdict(lost, f"{lost} of {timely} cancels lost at the leader that had accepted them", "every cancel won")
