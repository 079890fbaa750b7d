"""A wallet's stream (`address=`) says nothing when a contract pays that address: a withdrawal or a dividend.

http/src/feed.rs indexes only the sender, the called contract and a plain transfer's recipient. --control
pays by plain transfers.
"""

import json

from harness.addresses import sheet, someone
from harness.case import CONTROL, verdict
from harness.loopback import OPENER
from harness.net import Net

net, shop = Net(), someone("shop")
fund = net.treasury(sheet([("shop", shop, 1)]))["treasury"]
after = net.height()
for words in (
    [["transfer", shop, 5]] * 2
    if CONTROL
    else (["treasury", "withdraw", fund, shop, 5], ["treasury", "dividend", fund, 5, "--id", "q1"])
):
    net.json(*words)
top, listed = net.height(), []
for line in OPENER.open(f"{net.api(0)}/v1/events?after={after}&address={shop}"):
    if line.startswith(b"data: "):
        event = json.loads(line[6:])
        listed += event.get("outcomes", [])
        if event["type"] == "final" and event["height"] >= top:
            break
verdict(
    len(listed) < 2,
    f"the balance is {net.balance(shop)}, and the stream listed {len(listed)} outcomes",
    "both were listed",
)
