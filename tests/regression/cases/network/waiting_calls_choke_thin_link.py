"""A crowd of calls to a locked contract chokes a follower's uplink of 0.5 Mbit/s for good.

Sixty senders each offer a list of calls until all of it is acknowledged. Together that is about 40 s of the
link. Each request fails just as its turn comes, and is sent again. With --control the link has 8 Mbit/s.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness.case import CONTROL, say, sh, verdict, wait_for
from harness.cluster import Cluster
from harness.loopback import http
from harness.modules import locked_contract
from harness.signing import COIN, Account, Signed, call

net = Cluster(1, 1, block_time="2s")
user = Account(net, 10 * COIN)
contract, _ = locked_contract(net)
lists = [[user.sign(call(contract, "nop", bytes(200), 10)) for _ in range(100)] for _ in range(60)]
locked_at = net.height() + 3
wait_for(lambda: net.height(1) >= locked_at)
# What goes to the producer is slow, and the follower's replies to clients are not.
rate = 8000 if CONTROL else 500
sh("sh", "-c", f"tc qdisc replace dev v0x root tbf rate {rate}kbit burst 8k latency 200ms")
began = time.monotonic()


def offer(signed: list[Signed]) -> int:
    """Gives the number that were not acknowledged in three times what the link needs."""
    while signed and time.monotonic() < began + 120:
        status, reply = http(net.api(1) + "/v1/transactions", [it for _, it in signed], 30)
        if status == 200:
            taken = {it["id"] for it in reply["transactions"] if it["verdict"] in ("accepted", "known")}
            signed = [it for it in signed if it[0] not in taken]
        time.sleep(0.3)
    return len(signed)


with ThreadPoolExecutor(len(lists)) as senders:
    left = sum(senders.map(offer, lists))
say(f"after {time.monotonic() - began:.0f} s, {left} of 6000 calls are not acknowledged")
verdict(left, "the link is choked", "the crowd got through")
