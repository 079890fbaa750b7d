"""While finality is in doubt, a member's keys cannot be read even with `at=confirmed`, so nobody can claim.

Two of five producers are lost while a block's last votes are under way. The other three go on confirming
blocks, and say that "only the confirmed state (`at=confirmed`) is known". That works for balances and
payments. But `router` in crates/http/src/lib.rs puts the four routes for members under `guard_final`, which
ignores `at`. So they give that same advice to a request that has followed it, for as long as the stall lasts.
`claim --wait confirmed` sends nothing, and `account object --wait confirmed` fails although it has worked.

With --control the two are lost between blocks, so that finality stalls without being in doubt.
"""

import time

from harness.case import CONTROL, broken, say, verdict
from harness.cluster import Cluster
from harness.faults import delay_syncs
from harness.loopback import http
from harness.membership import Key, Member, cooperative

net = Cluster(5, block_time="1s")
treasury = cooperative(net, 3)
member, newcomer = Member(net, treasury, 1), Key(net)
link = net.json("treasury", "invite", treasury, 2, "--url", "https://pay.coop.example")["links"][0]["link"]
account, wait = f"{net.api(0)}/v1/accounts/{member.account}", ("--wait", "confirmed", "--timeout", "8s")
net.kill(4)
delay_syncs(net, 3, 0.1, "exit")
time.sleep(3)
for delay in [0.9] * 4 if CONTROL else (0.35, 0.25, 0.45, 0.3, 0.4, 0.2, 0.5, 0.55, 0.15):
    time.sleep(1 - time.time() % 1 + delay)
    net.cut((3, i) for i in range(3))
    time.sleep(7)
    if ("may be final" in str(http(f"{account}?max_age_ms=2000"))) != CONTROL:
        break
    net.cut([])
    net.ready(3)
    time.sleep(3)
else:
    broken("no cut came at the right moment")

balance, keys = (http(f"{account}{it}?at=confirmed&max_age_ms=2000") for it in ("", "/keys"))
say("the balance:", balance, "\n          the keys:", keys)
assert balance[0] == 200 and net.run("transfer", member.account, 1, *wait).returncode == 0
claimed = net.run("claim", link, *wait, key=newcomer.file)
objected = net.run("--account", member.account, "account", "object", *wait, key=member.key.file)
verdict(
    keys[0] != 200 or claimed.returncode or objected.returncode,
    "a current node refuses to read a member's keys at the confirmed level",
    "members are served like everyone else",
)
