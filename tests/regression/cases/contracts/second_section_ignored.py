"""A module's second `marrowgate.caps` section is ignored, so a stranger can lock a contract through a capped
method.

With --control both caps are in one section.
"""

import json

from harness.case import CONTROL, verdict
from harness.loopback import http
from harness.modules import SPIN, module, section
from harness.net import Net
from harness.signing import COIN, Account, call, deploy, le

net = Net()
caps = [le(0, 8) + b"\3nop", le(0, 8) + b"\4main"]
code = module(SPIN) + b"".join(
    section("marrowgate.caps", it) for it in ([b"".join(caps)] if CONTROL else caps)
)
owner = Account(net, COIN)
status, reply = http(net.api(0) + "/v1/transactions", (signed := owner.sign(deploy(code)))[1])
if status != 200 or net.ended(signed[0])["status"] == "failed":
    assert "twice" in json.dumps([reply, net.get(f"/v1/transactions/{signed[0]}")]), reply
    verdict(False, "the module was refused")
end = Account(net, COIN).do(call(owner.contract(0), "main", units=50_000))["failure"]["code"]
verdict(end != "over_cap", f"a stranger's call of the capped method ended with {end}")
