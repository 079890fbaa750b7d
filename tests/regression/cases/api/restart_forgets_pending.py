"""A restarted node is `ready` before it has read its inbox back, so it denies acknowledged payments and hands
out their nonces again.

A node holds a payroll of 40,000 transfers and then a shop's payment, all `accepted`. It is killed and
started. The shop, the key's only user, retries /v1/accounts/ADDRESS/nonce until it is answered, and gets the
nonce of its pending payment. Its second, like payment is then the same transaction: both are accepted and
succeed, and the payee gets one. With --control there is no payroll, so the inbox is read in time. The block
time is long only to keep the transfers pending until the kill.
"""

import time

from harness.addresses import someone
from harness.case import CONTROL, say, until, verdict
from harness.loopback import http
from harness.net import Net
from harness.signing import COIN, Account, transfer

net = Net(block_time="10s")
employer, shop, payee = Account(net), Account(net, 1000 * COIN), someone("supplier")
payroll = [employer.sign(transfer(someone(f"worker {n}"), 100))[1] for n in range(0 if CONTROL else 40_000)]
height = net.height()
while net.height() == height:
    time.sleep(0.05)
for at in range(0, len(payroll), 5_000):
    assert all(
        it["verdict"] == "accepted"
        for it in http(net.api(0) + "/v1/transactions", payroll[at : at + 5_000])[1]["transactions"]
    )


def purchase() -> str:
    for _ in range(5_000):
        status, reply = http(f"{net.api(0)}/v1/accounts/{shop.address}/nonce?max_age_ms=0")
        if status == 200:
            break
        time.sleep(0.005)
    earlier = [http(f"{net.api(0)}/v1/transactions/{it}")[0] for it in ids]
    id, sent = shop.sign(transfer(payee, 10**7), int(reply["nonce"]))
    say(
        "next nonce:",
        reply,
        "; the earlier payment's status:",
        earlier,
        "; this one:",
        http(net.api(0) + "/v1/transactions", sent)[1]["transactions"],
    )
    return id


ids: list[str] = []
ids.append(purchase())
net.kill(0)
net.start(0)
ids.append(purchase())
until(lambda: all(net.get(f"/v1/transactions/{it}").get("final") for it in ids), 120)
say(
    "statuses:",
    [net.get(f"/v1/transactions/{it}").get("status") for it in ids],
    "; the payee has",
    net.balance(payee) / 10**6,
)
verdict(
    net.balance(payee) != 2 * 10**7,
    "two payments of 10 were accepted and succeeded, and the payee has 10",
    "both were paid",
)
