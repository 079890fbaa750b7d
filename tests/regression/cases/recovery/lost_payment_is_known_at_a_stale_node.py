"""A payment that a restart has lost is sent again with `max_age_ms`, and a stale node says a block holds it.

A lone producer is restored from a backup. A shop's follower has yet to join, and knows that it is stale. The
shop posts a lost payment again, with the demands of docs/reference/api.md but without `until`. It gets 200
and `known`: "A block holds it already". No node passes it on, so the payee never gets it. A second payment
was cancelled on the lost timeline, and has been paid on the new one. The follower refuses that with 422
`nonce_used` and "sign this one with another", which pays it twice.

The promises are that a node which cannot meet the demands answers 503, or `in_doubt` in place of a status
from a block, and that a refused transaction never takes effect (api.md). The cause is `offer` in
http/src/submit.rs. 8778e861 checks the demands only in `Held::statuses`, so the verdicts `known` and
`nonce_used` still rest on lost blocks. Release 0.6.0 does the same. With --control the follower has joined.
"""

import signal

from harness.case import CONTROL, WORK, say, until, verdict, wait_for
from harness.changing import Changing
from harness.loopback import http
from harness.operating import lose_disks
from harness.runbook import follow
from harness.signing import COIN, Account, cancel, transfer

net, follower = Changing(1, 1, "300ms"), 1
shop, ann, bob = Account(net, 100 * COIN), net.payee("ann"), net.payee("bob")
net.json("backup", "--home", net.home(0), WORK / "backup")
assert net.reach(net.height() + 3)
lost, cancelled = shop.sign(transfer(ann, 5 * COIN)), shop.sign(transfer(bob, 5 * COIN))
for id in shop.post([lost, shop.sign(cancel(cancelled[1]["nonce"]))]):
    assert net.reach(net.ended(id)["ended_height"], follower)

net.signal(signal.SIGSTOP, follower)
lose_disks(net, 0)
net.restore(0, WORK / "backup")
net.start(0, trust_disk=True)
wait_for(lambda: net.metrics(0).get("voting") and net.get("/v1/status").get("ready"))
assert net.ended(shop.post([cancelled])[0])["status"] == "succeeded"
net.signal(signal.SIGCONT, follower)
wait_for(lambda: net.get("/v1/status", follower).get("stale"))
if CONTROL:
    follow(net, follower)
    assert net.whole(follower)

url = f"{net.api(follower)}/v1/transactions?max_age_ms=1000"
first, second = (http(url, payment) for _, payment in (lost, cancelled))
until(lambda: net.balance(ann) > 1, 5)
say("the lost payment gets", first, "and its payee has", net.balance(ann))
say("the paid one gets", second, "and its payee has", net.balance(bob))
verdict(
    ("known" in str(first) and net.balance(ann) == 1) or "nonce_used" in str(second),
    "a node that was asked for a current answer gave a verdict from a lost block",
    "the node told the truth",
)
