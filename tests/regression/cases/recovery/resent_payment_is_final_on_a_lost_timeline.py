"""A payment that a restart has lost is sent again with `max_age_ms`, and a stale node answers that it is
final.

Every producer loses its disk, and the chain goes on from a backup. A shop's follower was out of reach
meanwhile, so it still runs on the old timeline, and knows that it is stale. The shop's program has kept the
bytes of a payment that the restart lost. It posts them again with `until=final`, and with the three
parameters that docs/reference/api.md asks of a program that acts on an answer. A read with those gets 503.
The post gets 200, "succeeded" and "final", from the lost block. The chain never gets the payment.

The promises are that a node which cannot meet `max_age_ms` answers 503 (api.md, "Stale answers"), and that
blocks which a restart has dropped mislead nobody (CHANGELOG.md). The cause is `offer` in http/src/submit.rs.
An unmet demand only softens refusals there, so `known` and its final status pass. With --control the follower
has joined.
"""

import signal

from harness.addresses import someone
from harness.case import CONTROL, WORK, say, until, verdict, wait_for
from harness.changing import Changing
from harness.loopback import http
from harness.operating import lose_disks
from harness.runbook import OTHER_TIMELINE, follow, restart
from harness.signing import COIN, Account, transfer

net, producers, follower, ann = Changing(4, 1, "200ms"), range(4), 4, someone("ann")
shop, seen = Account(net, 100 * COIN), net.height()
net.json("backup", "--home", net.home(0), WORK / "backup")
assert net.reach(net.height() + 3)
id, payment = shop.sign(transfer(ann, 5 * COIN))
assert net.reach(net.ended(shop.post([(id, payment)])[0])["ended_height"], follower)

net.signal(signal.SIGSTOP, follower)
lose_disks(net, *producers)
for i in producers:
    net.json("restore", "--home", net.home(i), WORK / "backup")
restart(net, producers)
assert all(map(net.whole, producers)) and net.reach(net.height() + 20) and net.balance(ann) == 0
net.signal(signal.SIGCONT, follower)
wait_for(lambda: OTHER_TIMELINE in net.whole_log(follower) and net.get("/v1/status", follower)["stale"])
if CONTROL:
    follow(net, follower)
    assert net.whole(follower)

api, demands = net.api(follower), f"min_height={seen}&min_final_height={seen}&max_age_ms=1000"
say("a read gets", http(f"{api}/v1/transactions/{id}?{demands}")[0])
status, told = http(f"{api}/v1/transactions?until=final&{demands}", payment)
say("the post gets", status, told)
until(lambda: net.balance(ann), 10)
say("the payee has", net.balance(ann), "and the chain says", net.get(f"/v1/transactions/{id}"))
verdict(
    status == 200 and told.get("status") == "succeeded" and told["final"] and net.balance(ann) == 0,
    "a node that was asked for a current answer called a lost payment final",
    "the node told the truth",
)
