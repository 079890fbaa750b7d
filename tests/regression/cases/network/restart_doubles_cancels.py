"""A producer that restarts in a halt counts twice at a leader, which then drops cancels that it sends.

Four producers, two of them down. A payer cancels a large run of transfers, half through a producer and half
through its follower, so the producer holds 3.4 blocks of cancels: under its bound of 4. It is restarted,
and seals them again, in other batches. The other producer still has the old ones, so it counts over 6 blocks
for that author, and drops each new batch (`surplus` in replica/src/chain/batches/mod.rs). Another user's
cancels are accepted, stored and sent, and the other producer proposes their targets without them.

With --control the producer is not restarted.
"""

import sys
import time

from harness.addresses import someone
from harness.case import CONTROL, say, verdict, wait_for
from harness.cluster import Cluster
from harness.signing import Account, Signed, cancel, submit, transfer

UNITS, FOLLOWERS = 500_000, (4, 5)
LEADER = next((int(it) for it in sys.argv[1:] if it.isdigit()), 1)
AUTHOR, DOWN = (LEADER + 3) % 4, ((LEADER + 1) % 4, (LEADER + 2) % 4)
net = Cluster(4, 2, block_time="1s", sets=[f"ordinary_units={UNITS}"], settings=["chain.max_followers=8"])
payer, user = Account(net, 10**10), Account(net, 10**9)
others = [it for it in range(4) if it != AUTHOR]
net.cut([(4, 5), (5, 4), *(it for a in FOLLOWERS for b in others for it in ((a, b), (b, a)))])


def offer(node: int, signed: list[Signed]) -> int:
    return sum(len(submit(net, node, signed[at : at + 100])) for at in range(0, len(signed), 100))


def pending(node: int) -> int:
    return int(net.get("/v1/status", node).get("pending", 0))


runs = [[payer.sign(transfer(someone("run"), 1)) for _ in range(int(1.7 * UNITS / 233))] for _ in range(2)]
undos = [[payer.sign(cancel(it["nonce"])) for _, it in run] for run in runs]
cut_at = net.height()
wait_for(lambda: all(net.height(it) > cut_at + 2 for it in FOLLOWERS), 30, "the followers finding a place")
net.kill(*DOWN)
time.sleep(3)
for node, run, undo in zip((AUTHOR, 4), runs, undos, strict=True):
    say(f"node {node} takes {offer(node, run)} transfers and {offer(node, undo)} cancels")
time.sleep(3)
if not CONTROL:
    net.kill(AUTHOR)
    net.start(AUTHOR)
time.sleep(8)
payments = [user.sign(transfer(someone("payee"), 1)) for _ in range(400)]
lasts = [user.sign(cancel(it["nonce"])) for _, it in payments]
before, held = pending(AUTHOR), net.metrics(LEADER)["held_batch_bytes"]
assert offer(5, lasts) == len(lasts)
wait_for(lambda: pending(AUTHOR) == before + len(lasts), 20, "the producer taking the cancels")
time.sleep(2)
more = (net.metrics(LEADER)["held_batch_bytes"] - held) // 130
say(f"producer {AUTHOR} has all {len(lasts)} new cancels, and producer {LEADER} about {more:.0f}")
assert offer(LEADER, payments) == len(payments)
time.sleep(2)
for it in DOWN:
    net.start(it)
paid, undone = net.ended(payments[-1][0], 40), net.ended(lasts[-1][0], 40)
say(
    f"the last transfer {paid['status']} in block {paid['ended_height']},",
    f"of producer {net.block(paid['ended_height'])[1]['producer']},",
    f"and its cancel {undone['status']} in block {undone['ended_height']}",
)
lost = sum(net.ended(id, 10)["status"] == "succeeded" for id, _ in payments)
verdict(lost, f"{lost} of {len(payments)} cancelled transfers were paid", "every cancel won")
