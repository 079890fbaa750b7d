"""A few hundred members who merely have their first page open keep all others from voting through the
gateway.

It is the morning of a ballot. 600 members look at their balance, and leave the page open. Nothing is at
fault, and each is far within their limits. Over half of their views are then refused as busy, and another
member's vote takes half a minute or fails, while the node has a core to spare. The promise is that only a
client past its own limit gets 429, "and others are not affected", in a cooperative of 400,000.

An idle first page (web/console/member/home.tsx) makes 10 views every 4 s, and the gateway adds a view of
`identity` before 7 of them (`require_person` in crates/gateway/src/passes.rs). A node runs only about 500
views a second on a core, because `Run::prepare` (crates/http/src/runs.rs) parses the contract's whole
interface, 100 KB of JSON for the fund, for each, on a new thread. Sign-ins and the simulation before a vote
or a cash-out wait in the same `Lane::Runs` (crates/gateway/src/nodes.rs), for 2 s at most. With --control 20
pages are open.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from nacl.signing import SigningKey

from harness.addresses import digest, sheet, someone
from harness.case import CONTROL, say, verdict
from harness.gateways import Gateway
from harness.net import Net, ballot
from harness.pages import Crowd

PAGES, VOTERS, PATIENCE = 20 if CONTROL else 600, 4, 15
names, net = [f"m{i}" for i in range(PAGES)], Net(block_time="2s")
with ThreadPoolExecutor(VOTERS) as pool:
    voters = list(pool.map(net.user, [10] * VOTERS))
rows = [(it, someone(it), 1) for it in names] + [(f"v{i}", it[1], 1) for i, it in enumerate(voters)]
made = net.json("treasury", "create", sheet(rows))
net.json(*ballot(made["treasury"], "open", "agm", "Merge?"))
gateway = Gateway(net, made["treasury"], net.api(0), "--proxy", "127.0.0.1")
passes = {someone(it): gateway.sign_pass(someone(it), SigningKey(digest(it))) for it in names}
crowd = Crowd(gateway.port, made, passes, over=10, seconds=50)
time.sleep(15)


def is_kept_out(voter: int) -> bool:
    (key, account), began = voters[voter], time.time()
    vote = ballot(made["treasury"], "vote", "agm", "yes")
    done = net.run("--account", account, *vote, api=gateway.url, key=key)
    return done.returncode != 0 or time.time() - began > PATIENCE


with ThreadPoolExecutor(VOTERS) as pool:
    kept_out = sum(pool.map(is_kept_out, range(VOTERS)))
seen = crowd.end()
views, refused = (sum(n for it, n in seen.items() if it[1] == "view" and it[2] >= at) for at in (0, 400))
say(f"{refused} of the pages' {views} views were refused")
verdict(
    kept_out,
    f"beside {PAGES} open pages, {kept_out} of {VOTERS} votes failed or took over {PATIENCE} s",
    f"beside {PAGES} open pages, every vote was prompt",
)
