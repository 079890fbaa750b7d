"""Large calls still choke a follower's link of 0.5 Mbit/s, if it is that thin in both directions.

F25's case narrows only the way up. On a real line the feed brings each call back down, with its batch. The
follower then takes its upstream for silent or lagging, leaves it, and sends its pool again
(`notice_new_upstream` in replica/src/pool/mod.rs), while the new upstream sends its batches again.
Twenty senders offer calls to a locked contract that are 30 s of the link in all, and get three times that.

With --control the way down is wide.
"""

import random
import re
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from harness.case import CONTROL, say, sh, verdict
from harness.cluster import Cluster
from harness.loopback import http
from harness.modules import locked_contract
from harness.signing import COIN, Account, Signed, call

net = Cluster(4, 1, block_time="2s")
# Clients reach the follower by a wide link of their own.
sh("ip", "link", "add", "name", "c4", "type", "veth", "peer", "name", "eth1", "netns", net.holders[4])
sh("sh", "-c", "ip link set c4 up && ip route add 10.7.0.14/32 dev c4 src 10.7.0.1")
sh(*net.inside(4), "sh", "-c", "ip link set eth1 up && ip route add 10.7.0.1/32 dev eth1 src 10.7.0.14")
user, (contract, _) = Account(net, 100 * COIN), locked_contract(net)
calls = [user.sign(call(contract, "nop", random.randbytes(64_000), 10)) for _ in range(29)]
time.sleep(4)
thin = ("root", "tbf", "rate", "500kbit", "burst", "8k", "latency", "200ms")
sh(*net.inside(4), "tc", "qdisc", "replace", "dev", "eth0", *thin)
if not CONTROL:
    sh("tc", "qdisc", "replace", "dev", "v4x", *thin)
began = time.monotonic()


def offer(signed: list[Signed]) -> int:
    """Gives the number that were not acknowledged in time."""
    while signed and time.monotonic() < began + 90:
        status, reply = http(net.api(4) + "/v1/transactions", [it for _, it in signed])
        if status == 200:
            taken = {it["id"] for it in reply["transactions"] if it["verdict"] in ("accepted", "known")}
            signed = [it for it in signed if it[0] not in taken]
        time.sleep(0.5)
    return len(signed)


with ThreadPoolExecutor(20) as senders:
    left = sum(senders.map(offer, [calls[it::20] for it in range(20)]))
say(f"after {time.monotonic() - began:.0f} s, {left} of {len(calls)} calls are not acknowledged")
say("the follower is", net.state(4), "and the chain at", net.height(0))
say("it left its upstream:", dict(Counter(re.findall(r"silent=.*", net.whole_log(4)))))
verdict(left, "the link is choked", "the crowd got through")
