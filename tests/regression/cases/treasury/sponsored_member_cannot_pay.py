"""A follower that is a block behind refuses a member as `cannot_pay`, though a final block has let them pay.

A node is to say `cannot_pay` only with all that was confirmed when the request came. It does wait for those
blocks, but then keeps its first judgement if the sender's *balance* is unchanged (`stands` in
crates/http/src/submit/funds.rs). A member's fees come from the sponsor, so their balance shows nothing.

1. The board raises the allowance. Once that is final, the member sends through the follower.
2. A member with 5 coins pays 4 and cancels that. Once the cancel is final, they pay 4 again.

The follower's link is 300 ms slow. With --control it has caught up first.
"""

import time

from harness.addresses import someone
from harness.case import CONTROL, say, verdict, wait_for
from harness.laggard import Laggard
from harness.loopback import http
from harness.membership import Member, cooperative
from harness.signing import COIN, Signed, cancel, submit, transfer

link = Laggard(block_time="1s")
net, shop = link.net, someone("shop")
refused: list[str] = []
treasury = cooperative(net, 3)
member = Member(net, treasury, 1)
link.delay, keys = 0.3, f"/v1/accounts/{member.account}/keys"


def send_through_the_follower(story: str, payment: Signed) -> None:
    time.sleep(1.5 * CONTROL)
    answer = http(net.api(1) + "/v1/transactions", [payment[1]])[1]
    say(f"{story}, the follower answers", answer)
    if "cannot_pay" in str(answer):
        refused.append(story)
        say("and itself shows", net.get(f"/v1/accounts/{member.account}?at=confirmed", 1), net.get(keys, 1))
    assert submit(net, 0, [payment]) and net.ended(payment[0])["status"] == "succeeded"


net.json("treasury", "allowance", treasury, 0)
net.json("treasury", "allowance", treasury, "0.5", "--wait", "none")
wait_for(lambda: net.get(keys)["sponsorship"] != "0")
send_through_the_follower("after a raised allowance", member.sign(transfer(shop, 0)))

net.json("transfer", member.account, 5)
time.sleep(2.05 - time.time() % 1)
first = member.sign(transfer(shop, 4 * COIN))
undo = member.sign(cancel(first[1]["nonce"]))
assert submit(net, 0, [undo]) and submit(net, 1, [first])
assert net.ended(undo[0])["status"] == "succeeded"
send_through_the_follower("after a cancel", member.sign(transfer(shop, 4 * COIN)))
verdict(
    refused, f"a member who could pay was refused as cannot_pay {' and '.join(refused)}", "no false refusal"
)
