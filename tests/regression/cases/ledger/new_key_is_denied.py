"""A follower that is a block behind answers `denied` to a key that a final block has given the account.

A member claims their account, and pays as soon as that is final, through a follower whose link is 300 ms
slow. The answer is 403, which tells a program to give up on that key, and of which the manual says that the
transaction can never take effect. The same bytes then succeed. F15 was this fault for `cannot_pay`, but
`reconsider` in crates/http/src/submit/funds.rs waits for the newest blocks before no other refusal.

With --control the follower has caught up first.
"""

import time

from harness.addresses import someone
from harness.case import CONTROL, say, verdict
from harness.laggard import Laggard
from harness.loopback import http
from harness.membership import Member, cooperative
from harness.signing import submit, transfer

link, wrong = Laggard(block_time="1s"), 0
net, treasury, link.delay = link.net, cooperative(link.net, 3), 0.3
for id in (1, 2, 3):
    payment = Member(net, treasury, id).sign(transfer(someone("shop"), 0))
    time.sleep(1.5 * CONTROL)
    answer = http(net.api(1) + "/v1/transactions", payment[1])
    submit(net, 0, [payment])
    say("the follower answers", answer, "and the payment has", status := net.ended(payment[0])["status"])
    wrong += answer[0] == 403 and status == "succeeded"
verdict(wrong, f"{wrong} of 3 keys were denied after their claim was final", "no false refusal")
