"""A lone producer on a slow disk lacks a payment that its follower has called final, at an age of 0.

One producer and a follower, default genesis. A node that is a majority by itself takes its knowledge to be
always current (`AsOf::Always`, `count_witnesses` in crates/replica/src/freshness/pulses.rs), and skips the
count of its own votes. But it feeds a certificate to its followers as soon as it has one, and shows the block
itself only after its next sync. For that long it answers `max_age_ms=0` without the block.

First each sync takes 0.4 s: `transfer` through the follower prints "succeeded", and `balance` at the producer
then shows nothing. Then each takes 8 s, and the unmarked answer is older than the window of 6 s.

With --control there are two producers, of which the first has syncs of 0.4 s.
"""

import json
import time

from harness.addresses import someone
from harness.case import CHILDREN, CONTROL, say, until, verdict
from harness.faults import delay_syncs
from harness.loopback import http
from harness.net import Net
from harness.signing import Account, submit, transfer

net = Net(2 if CONTROL else 1, 1, block_time="2s")
follower, payer = net.count - 1, Account(net, 10**9)
delay_syncs(net, 0, 0.4)
missed = 0
for attempt in range(5):
    payee = someone(f"payee{attempt}")
    paid = net.json("transfer", payee, 1, api=net.api(follower))
    shown = json.loads(net.attempt("--json", "balance", payee).stdout)
    say(f"{paid['status']} and final in block {paid['ended_height']}. Then the producer:", shown)
    missed += int(shown["balance"]) == 0
if CONTROL:
    verdict(missed, f"{missed} of 5 reads lacked the payment before them")
CHILDREN[-1].terminate()
CHILDREN[-1].wait()

(id,) = submit(net, 0, [payer.sign(transfer(payee := someone("last"), 1))])
delay_syncs(net, 0, 8)
assert until(lambda: net.get(f"/v1/transactions/{id}", follower).get("final"), 120, 0.01)
began, longest = time.time(), 0.0
while time.time() < began + 12:
    asked = time.time()
    status, reply = http(f"{net.api(0)}/v1/accounts/{payee}?max_age_ms=0")
    if status == 200 and reply["balance"] == "0":
        longest = asked - began
    time.sleep(0.1)
say(f"with syncs of 8 s, max_age_ms=0 lacked a final payment for {longest:.1f} s")
verdict(missed or longest, f"{missed} of 5 reads lacked the payment before them, and one for {longest:.1f} s")
