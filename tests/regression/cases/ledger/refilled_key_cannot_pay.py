"""A follower that is a block behind refuses a key as `cannot_pay`, though a final block has given it the
money.

A wallet holds 5 coins, and pays 4 through the follower. The same block brings it 4 more. Once both are final,
it pays 4 again through the follower, whose link is 300 ms slow. The node counts the first payment as pending,
so 1 coin is free and 3 are lacking. It waits for the newest block, as the fix of F15 has it, but then asks
only whether the *balance* has risen by 3 (`still_lack` in crates/http/src/submit/funds.rs). It has not,
since the pending payment has left it too. So the refusal stands, at a height at which the key has 5 coins and
nothing pending.

With --cancel the first payment is cancelled through the producer, and nothing is paid in.
With --control the follower has caught up first.
"""

import sys
import time

from harness.addresses import someone
from harness.case import CONTROL, say, verdict, wait_for
from harness.laggard import Laggard
from harness.loopback import http
from harness.signing import COIN, Account, cancel, submit, transfer

link, wrong = Laggard(block_time="2s"), 0
net, link.delay = link.net, 0.3
bank = Account(net, 100 * COIN)
for _ in range(3):
    wallet = Account(net, 5 * COIN)
    time.sleep(1)
    first = wallet.sign(transfer(someone("shop"), 4 * COIN))
    other = (
        wallet.sign(cancel(0)) if "--cancel" in sys.argv else bank.sign(transfer(wallet.address, 4 * COIN))
    )
    assert submit(net, 1, [first]) and submit(net, 0, [other])
    wait_for(lambda: all(net.get(f"/v1/transactions/{it[0]}").get("final") for it in (first, other)))  # noqa: B023
    if CONTROL:
        time.sleep(1.5)
    second = wallet.sign(transfer(someone("shop"), 4 * COIN))
    verdicts = http(net.api(1) + "/v1/transactions", [second[1]])[1]
    account = net.get(f"/v1/accounts/{wallet.address}?at=confirmed", 1)
    say("the follower answers", verdicts, "\n          and itself shows", account)
    wrong += verdicts["transactions"][0].get("code") == "cannot_pay" and int(account["balance"]) > 4.9 * COIN
verdict(wrong > 0, f"{wrong} of 3 keys with 5 coins were refused 4 as cannot_pay", "no false refusal")
