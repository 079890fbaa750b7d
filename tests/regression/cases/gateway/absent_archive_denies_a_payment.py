"""While a gateway's archive is away, a member is told that their final payment is unknown, and is not kept.

The gateway has two followers, as the operator's guide says, and one is an archive. That one is stopped, as
for an upgrade. The member's history now says "try again". But their old payment gets 404, "nothing of yours
by that name is known", and its nonce gets 410, "the cooperative's nodes do not keep that". Both are lasting
answers, which no client asks again, and neither is so. `transfer --id` sends the member to "a node with an
older history", which members cannot reach. With --control the archive stays up.

Promise: gateway.md, "A member reads their own account, transactions", and 7bbf4afe, "Say when a gateway's
archive is away".
Cause: `Nodes::ask` (crates/gateway/src/nodes.rs) heeds `lacks_a_node` only in `Lane::Histories`, and
`get_elsewhere` takes `Elsewhere::Unknown` for `Nowhere`. The fix is incomplete, and did not cause it.
"""

from harness.case import CONTROL, say, verdict, wait_for
from harness.coop import Coop
from harness.gateways import Gateway
from harness.net import Net

net = Net(followers=2, block_time="200ms", start=False)
net.set(1, "archive", "false")
net.set(1, "keep_blocks", 1)
net.set(2, "archive", "true")
net.up()
coop = Coop(net=net)
shop, (key, account) = net.payee("shop"), coop.join(1001)
net.json("transfer", account, 100)
gateway = Gateway(net, coop.at, net.api(2, 1))
pay = ("transfer", shop, 10, "--id", "rent-may", "--account", account)
paid = net.json(*pay, key=key, api=gateway.url)
wait_for(lambda: net.get("/v1/status", 1)["first_height"] > paid["ended_height"], 120, "the block's deletion")

held = gateway.sign_pass(account, key)
paths = {"id": f"/v1/transactions/{paid['id']}", "nonce": f"/v1/accounts/{account}/nonces/{paid['nonce']}"}
assert all(gateway.ask(held, it)[0] == 200 for it in paths.values())
if not CONTROL:
    net.stop(2)
answers = {name: gateway.ask(held, path) for name, path in paths.items()}
denials = {name: it["message"] for name, (status, it) in answers.items() if status in (404, 410)}
say("the history gets", gateway.ask(held, f"/v1/accounts/{account}/history")[0])
verdict(denials, f"the member is told {denials}", "the payment is shown, or the member is told to try again")
