"""A chain takes this release while it runs, and moves to the next rules in the middle of a dividend.

The argument numbers its release. Four producers and a follower carry transfers and pay a dividend. Each
producer in turn is stopped or killed, and started on the binary under test. During a second dividend, with a
withdrawal waiting behind it, they approve the next rules. The follower stops there, and goes on once it has
the binary too. Every member and every payee must then have exactly their due, and every old block must be
what it was. --control makes no move.
"""

import os
import sys
import threading
from itertools import count
from pathlib import Path

from harness.addresses import crowd, sheet, someone
from harness.case import BINARY, CONTROL, say, until, verdict, wait_for
from harness.changing import Changing
from harness.loopback import http
from harness.signing import COIN, Account, Signed, submit, transfer

FOLLOWER, DIVIDENDS = 4, {"q1": 333, "q2": 577}
RULES = int(sys.argv[1])
old = Path(os.environ[f"MARROWGATE_FORMAT_{RULES}"])
SMALL_BLOCKS = ["block_units=500", "max_live=10"]
net = Changing(4, 1, "300ms", binary=old, sets=SMALL_BLOCKS, settings=["chain.archive=true"])
members = [(id, address, 1 + at * 37 % 101) for at, (id, address, _) in enumerate(crowd(8_000))]
treasury, shop, roofer = net.treasury(sheet(members))["treasury"], net.payee("shop"), someone("roofer")
sender, accepted, over = Account(net, 10_000 * COIN), list[Signed](), threading.Event()


def pay_the_shop() -> None:
    """Offers each transfer to one node after another until one accepts it, and never again."""
    nodes = (it % net.count for it in count())
    while not over.wait(0.1):
        unsent = dict(sender.sign(transfer(shop, 1)) for _ in range(10))
        while unsent:
            accepted.extend((id, unsent.pop(id)) for id in submit(net, next(nodes), list(unsent.items())))


def begin_dividend(id: str) -> str:
    return net.begin("running", "treasury", "dividend", treasury, DIVIDENDS[id], "--id", id)


def outcomes(i: int, last: int) -> list[object]:
    return [net.get(f"/v1/blocks/{height}/outcomes", i) for height in range(1, last + 1)]


def balances(i: int, addresses: list[str]) -> list[int]:
    reply = http(net.api(i) + "/v1/balances", {"addresses": addresses}, 60)[1]
    return list(map(int, reply.get("balances", [])))


(load := threading.Thread(target=pay_the_shop, daemon=True)).start()
first = begin_dividend("q1")
old_blocks = outcomes(0, net.height())
net.binary = BINARY
for i in range(net.producers):
    (net.kill if i % 2 else net.stop)(i)
    net.start(i)
    assert net.whole(i, 120) and net.reach(net.height(i) + 8, FOLLOWER), net.log(i, 5)
    say(f"producer {i} votes with the new binary, and the first dividend is", net.status(first))

calls = [net.ended(first, 300)["id"], begin_dividend("q2")]
calls.append(net.begin("waiting", "treasury", "withdraw", treasury, roofer, 7, "--id", "roof"))
wrong = {}
if not CONTROL:
    assert net.chain()["rules"] == RULES and net.change("--rules", RULES + 1)
    assert net.chain()["rules"] == RULES + 1
    assert net.reach(net.height() + 2) and [net.status(it) for it in calls[1:]] == ["running", "waiting"]
    wait_for(lambda: not net.alive(FOLLOWER), 120, "the end of the old follower")
    say("the chain has moved, and the old follower says", net.log(FOLLOWER))
    wrong["the old follower did not name the rules that it lacks"] = net.state(
        FOLLOWER
    ) != "exit 78" or f"rules {RULES + 1}" not in net.whole_log(FOLLOWER)
    net.start(FOLLOWER)
wrong["a call failed"] = any(net.ended(it, 300)["status"] != "succeeded" for it in calls)
over.set()
load.join()
until(lambda: net.balance(shop) > len(accepted), 60)

total = sum(shares for *_, shares in members)
due = {at: sum(it * COIN * shares // total for it in DIVIDENDS.values()) for _, at, shares in members}
due |= {roofer: 7 * COIN}
due |= {treasury: 1000 * COIN - sum(due.values()), shop: 1 + len(accepted)}
last = net.height()
for i in range(net.count):
    assert net.reach(last, i) and net.ready(i) == "ready", net.log(i, 5)
    wrong[f"node {i} has a wrong balance"] = balances(i, list(due)) != list(due.values())
    wrong[f"node {i} has changed an old block"] = outcomes(i, len(old_blocks)) != old_blocks
    wrong[f"node {i} has another root"] = (
        net.block(last, i)[1]["state_root"] != net.block(last)[1]["state_root"]
    )
wrong["the audit fails"] = net.run("audit", "--genesis", net.genesis).returncode != 0
verdict(
    any(wrong.values()),
    "the upgrade went wrong: " + "; ".join(it for it in wrong if wrong[it]),
    f"{len(members)} members and {len(accepted)} transfers were paid exactly",
)
