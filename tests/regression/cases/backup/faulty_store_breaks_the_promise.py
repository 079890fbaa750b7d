"""A producer backs up to a bucket that fails requests, lists late and in cut pages, and loses, cuts, changes
and locks objects of every kind. Meanwhile the chain changes its price, loses a producer and has an emergency
restart. After each harm the node must mend the backup, and `restore` must reach the height that the metric
named. A number among the arguments is the seed. With --control the bucket has no fault.
"""

import json
import random
import shutil
import sys

from harness.addresses import someone
from harness.case import CONTROL, WORK, say, until, verdict
from harness.changing import Changing
from harness.objects import Bucket, Fault
from harness.operating import name_place

seed = next((int(it) for it in sys.argv if it.isdigit()), 1)
rng, request_rng = random.Random(seed), random.Random(seed)
bucket, place, spare = Bucket(), "s3://chain/a", WORK / "spare"
locked: set[str] = set()
net = Changing(6, block_time="200ms", settings=["chain.checkpoint_blocks=16"], start=False)


def fault(verb: str, key: str) -> Fault:
    if verb == "GET" and key in locked:
        return 403, "InvalidObjectState"
    return (503, "SlowDown") if request_rng.random() < 0.03 else None


def harm(kind: str) -> None:
    """Harms some objects of a kind, always with the newest among them."""
    names = sorted((it for it in list(bucket.objects) if kind in it), key=lambda it: bucket.objects[it][1])
    for name in [it for it in names[:-1] if rng.random() < 0.3] + names[-1:]:
        (body, made), how = bucket.objects[name], rng.choice(["lost", "cut", "changed", "locked"])
        say(name, "is", how)
        if how == "locked" and kind != "genesis":
            locked.add(name)
        elif how in ("cut", "changed"):
            bucket.objects[name] = (body[: len(body) // 2] if how == "cut" else body[::-1]), made
        else:
            del bucket.objects[name]


def check_promise() -> None:
    assert net.ready(0, 60) == "ready", net.log(0, 3)
    paid = net.json("transfer", someone("payee"), 5)["height"]
    if not until(lambda: net.metrics().get("backup_height", 0) >= paid, 90):
        verdict(True, f"the backup has not been mended{net.log(0, 3)}")
    promised = net.metrics()["backup_height"]
    shutil.rmtree(spare, ignore_errors=True)
    shutil.copytree(net.home(0), spare, ignore=shutil.ignore_patterns("data"))
    for words in (("backup", "verify"), ("restore", "--home", spare)):
        done = net.run(*words, place, "--json")
        if done.returncode or json.loads(done.stdout)["final_height"] < promised:
            verdict(True, f"`{words[0]}` does not reach block {promised:.0f}, which the metric named")


def restart() -> None:
    *stayers, gone = net.seats()
    net.kill(*(i for i in range(net.count) if net.alive(i)))
    net.restart_without(stayers[:-1], stayers[-1], gone)
    for i in stayers[:-1]:
        net.start(i)


if not CONTROL:
    bucket.fault, bucket.listing_lag, bucket.page, bucket.gives_tokens = fault, 1.5, 16, False
name_place(net, 0, place, state_blocks=32)
net.up()
assert net.reach(40)
check_promise()
kinds = [*rng.sample(["/blocks/", "/state/", "/lists/state", "genesis"], 4), "/lists/blocks", "/blocks/"]
for turn, kind in enumerate(kinds):
    net.kill(0)
    harm(kind)
    net.start(0)
    check_promise()
    if turn == 0:
        assert net.change("--set", "unit_price=2")
    elif turn == 1:
        assert net.change("--remove", "node5")
    elif turn == 3:
        restart()
        check_promise()
verdict(False, "every restore reached the promised block")
