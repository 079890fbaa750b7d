"""Right after a claim is final, a gateway says that the member's key "does not open an account".

Two gateways stand behind one address, as the manual allows, and one of them uses a follower that gets its
blocks 1.5 s late. That node is current, so no health check takes it out. Members claim their accounts, and
then ask for their balance. They are refused for good, with 403. The promise is that a client reads its own
writes "even through a load balancer", and that the commands work through several gateways.

The client demands a state with all that it has seen (`min_height`, `max_age_ms`). `Gateway::admit_anew`
(crates/gateway/src/passes.rs) asks for the account's keys with no demand at all, and `standing` turns any
answer, even one that is marked stale, into a denial. With --control the follower is not late.
"""

from harness.balancer import balancer
from harness.case import CONTROL, say, verdict, wait_for
from harness.coop import Coop
from harness.gateways import Gateway
from harness.laggard import Laggard
from harness.loopback import free_ports, http

MEMBERS = 6
link = Laggard(block_time="1s")
net, coop = link.net, Coop(members=MEMBERS, net=link.net)
invitations = [coop.invite(1001 + i)["links"][0]["link"] for i in range(MEMBERS)]
accounts = [coop.account(1001 + i) for i in range(MEMBERS)]
ports = [first := free_ports(2), first + 1]
url = balancer(f"127.0.0.1:{it} max_fails=0" for it in ports)
for i, port in enumerate(ports):
    Gateway(net, coop.at, net.api(i), "--proxy", "127.0.0.1", url=url, port=port)
link.delay = 0 if CONTROL else 1.5

denied = 0
for i, (invitation, account) in enumerate(zip(invitations, accounts, strict=True)):
    key, _ = coop.new_key(f"{i}.json")
    wait_for(lambda: http(net.api(1) + "/v1/health?at=confirmed")[0] == 200)
    # Another member's request shifts the round robin.
    for _turn in range(i % 2):
        http(url + "/v1/status")
    net.json("claim", invitation, key=key, api=url)
    done = net.run("balance", "--account", account, key=key, api=url)
    denied += "does not open" in done.stderr
say("the follower's health:", http(net.api(1) + "/v1/health?at=confirmed"))
verdict(
    denied, f"{denied} of {MEMBERS} members were told that their new key opens nothing", "all were answered"
)
