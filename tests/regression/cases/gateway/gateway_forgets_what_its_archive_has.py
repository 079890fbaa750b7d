"""A gateway calls a member's final payment unknown, although one of its two nodes is an archive that has it.

The operator's guide has the gateway use two followers, "at least one" of which is an archive. The other has
deleted the payment's block. The gateway uses that one: it is named first, or the archive was once restarted,
and a gateway never moves back. The member's `history` lists the payment, but `status` and the console's
receipt say that it is unknown. Repeating `transfer --id`, which is how a member learns whether a bill was
paid, fails with advice to use a node with an older history, which members cannot reach. The promise is that
"the console, both clients and a member's commands work through it". With the same two nodes in --api, both
commands work.

`Client::relay` (crates/client/src/relay.rs) asks the other nodes only after a 410. For an id, a node answers
404 (`show_id` and `logged` in crates/http). With --control the archive is named first.
"""

from harness.case import CONTROL, verdict, wait_for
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
gateway = Gateway(net, coop.at, net.api(2, 1) if CONTROL else net.api(1, 2))
pay = ("transfer", shop, 10, "--id", "rent-may", "--account", account)
paid = net.json(*pay, key=key, api=gateway.url)
wait_for(lambda: net.get("/v1/status", 1)["first_height"] > paid["ended_height"], 120, "the block's deletion")

assert paid["id"] in net.attempt("history", "--account", account, key=key, api=gateway.url).stdout
looks = [("status", paid["id"], "--account", account), pay]
assert all(net.attempt(*it, key=key, api=net.api(1, 2)).returncode == 0 for it in looks)
failed = [it[0] for it in looks if net.run(*it, key=key, api=gateway.url).returncode != 0]
assert int(coop.coins(shop)) == 10
verdict(failed, f"through the gateway, {failed} did not find the payment", "the payment was found")
