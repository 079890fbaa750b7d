"""`cancel --nonce N`, run again as after a time-out, says "it is too late to cancel" and fails, although the
first run cancelled the call.

Nothing with that nonce took effect or can, which is when the command is to succeed. With --control the nonce
is an unused one, for which the second run does succeed.
"""

from harness.case import CONTROL, say, verdict, wait_for
from harness.modules import SPIN, module
from harness.net import Net
from harness.signing import Account

net = Net(block_time="1s")
contract = net.deploy(module(SPIN))
nonce = (
    7
    if CONTROL
    else net.json("contract", "call", contract, "main", "--max-units", 10**9, "--wait", "none")["nonce"]
)
if not CONTROL:
    wait_for(lambda: net.get(f"/v1/accounts/{contract}").get("locked"))
net.json("cancel", "--nonce", nonce)
say(
    "what used the nonce:",
    {
        k: v
        for k, v in net.get(f"/v1/accounts/{Account(net).address}/nonces/{nonce}").items()
        if k in ("status", "failure")
    },
)
verdict(
    net.run("cancel", "--nonce", nonce).returncode != 0,
    "the cancel worked, and the command reports that it came too late",
    "the second run succeeded",
)
