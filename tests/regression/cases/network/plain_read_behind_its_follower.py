"""A read that names no `max_age_ms` lacks, unmarked, a payment that the node's own follower has called final.

A node feeds a certificate to its followers before it has saved and indexed the block. The producer's syncs
take 0.4 s, and then 1.5 s, which is longer than a read waits. With --control its disk is left alone, and each
read comes a second later.
"""

import time

from harness.addresses import someone
from harness.case import CHILDREN, CONTROL, say, verdict
from harness.faults import delay_syncs
from harness.loopback import http
from harness.net import Net

net, missed = Net(1, 1, block_time="4s"), 0
for seconds in (0.4, 1.5):
    if not CONTROL:
        delay_syncs(net, 0, seconds)
    for attempt in range(2):
        payee = someone(f"payee {seconds} {attempt}")
        net.json("transfer", payee, 1, api=net.api(1))
        time.sleep(CONTROL)
        status, reply = http(f"{net.api(0)}/v1/accounts/{payee}")
        say(f"with syncs of {seconds} s it is final at the follower. Then the producer:", status, reply)
        missed += status == 200 and reply["balance"] == "0" and not reply.get("stale")
    if not CONTROL:
        CHILDREN[-1].terminate()
        CHILDREN[-1].wait()
verdict(missed, f"{missed} of 4 reads lacked the payment and did not say so")
