"""Copies of a mass cancel choke a returning producer's link, so it pays transfers that were cancelled.

Default genesis, 16 producers, 8 of them down. Producer 0 took 20,000 transfers before it died. The payer
cancels them all through producer 1, and all 8 that are up hold those cancels (1.4 MB on the wire). Producer 0
restarts, with a downlink of 10 Mbit/s. Each of the 8 now sends it the same cancels (F346), and all of them
again at each heartbeat until its flush has come. So producer 1's own get an eighth of the link, the rest
is shed after 3 s, and after 10 s producer 0 stops waiting and proposes its transfers without the cancels.
Before F346 it had them all in about a second. With --control its link is not limited.

Arguments: the number of producers, of transfers, and the Mbit/s.
"""

import sys
import time

from harness.addresses import someone
from harness.case import CONTROL, say, sh, verdict, wait_for
from harness.cluster import Cluster
from harness.signing import Account, Signed, cancel, store, submit, transfer

PRODUCERS, COUNT, MBIT = [int(it) for it in sys.argv[1:] if it.isdigit()] or (16, 20_000, 10)
UP, DOWN = range(1, PRODUCERS // 2 + 1), range(PRODUCERS // 2 + 1, PRODUCERS)
net = Cluster(PRODUCERS, block_time="2s")
payer, payee = Account(net, 10**10), someone("payee")
payments = [payer.sign(transfer(payee, 1)) for _ in range(COUNT)]
undos = [payer.sign(cancel(it["nonce"])) for _, it in payments]


def offer(node: int, signed: list[Signed]) -> int:
    return sum(
        len((store if node == 0 else submit)(net, node, signed[at : at + 500]))
        for at in range(0, len(signed), 500)
    )


def total(metric: str) -> int:
    return int(sum(net.metrics(it)[metric] for it in UP))


def is_over() -> bool:
    return all(net.get("/v1/status", it).get("pending") == 0 for it in (0, 1))


wait_for(lambda: net.block(net.height())[1]["producer"] == UP[-2], 70)
net.kill(*DOWN)
net.isolate(0)
time.sleep(3)
assert offer(0, payments) == COUNT
net.kill(0)
net.cut([])
assert offer(1, undos) == COUNT
time.sleep(4)
assert all(net.metrics(it)["held_batch_bytes"] > 120 * COUNT for it in UP), "all must hold the cancels"
if not CONTROL:
    sh("sh", "-c", f"tc qdisc replace dev v0x root tbf rate {MBIT}mbit burst 32k latency 100ms")
halted, sent, began = net.height(1), total("peer_sent_bytes_total"), time.time()
net.start(0)
time.sleep(16)
megabytes, shed = (total("peer_sent_bytes_total") - sent) // 10**6, total("peer_shed_frames_total")
say(f"in 16 s the others queued {megabytes} MB, and shed {shed} frames")
for it in DOWN:
    net.start(it)
last = net.get("/v1/status", 1)["height"]
wait_for(lambda: net.height(1) > last + 2 and is_over(), 120)
for height in range(halted + 1, last + 1):
    block = net.block(height, 1)[1]
    after, count = block["time"] / 1000 - began, len(block["transactions"])
    say(f"block {height} of producer {block['producer']}, at {after:.1f} s, holds {count}")
paid = int(net.get(f"/v1/accounts/{payee}", 1)["balance"])
verdict(paid, f"{paid} of {COUNT} cancelled transfers were paid", "every cancel won")
