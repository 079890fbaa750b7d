"""A gateway that names a token cannot be started while the chain is halted, or nothing becomes final.

Two of four producers are down, and the gateway's machine reboots. Its node is up and serves reads, marked as
stale, and the gateway had been showing members their accounts. Now it tries for 30 s and exits, so members
get no page at all. The promise is that "you can restart it at any time".

`Gateway::open` (crates/gateway/src/lib.rs) finds the treasury with `client.allow_stale()`, but looks each
token up with the strict client. With --control the gateway names no token.
"""

from harness.case import CONTROL, say, verdict, wait_for
from harness.coop import Coop
from harness.gateways import Gateway
from harness.modules import SPIN, module

coop = Coop(producers=4)
net, (key, account) = coop.net, coop.join(1001)
options = () if CONTROL else ("--token", net.deploy(module(SPIN)))
gateway = Gateway(net, coop.at, net.api(0), *options)
held = gateway.sign_pass(account, key)

net.kill(2, 3)
wait_for(lambda: gateway.ask(held, f"/v1/accounts/{account}")[1].get("stale"), 30, "a stale answer")
gateway.stop()
gateway.start()
status, reply = gateway.ask(held, f"/v1/accounts/{account}")
say("after the restart:", status, reply, gateway.log.read_text()[-400:])
verdict(status != 200, "the gateway did not come back", "the member can read their account")
