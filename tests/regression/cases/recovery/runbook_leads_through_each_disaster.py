"""An operator follows docs/tasks/recovery.md through each disaster in turn, while transfers flow.

Five producers have replaced all three founders. They suffer a power cut, two lost disks, a machine that is
rolled back, the loss of every disk, and two lost keys. The loss of every disk leaves a follower with blocks
that the backup lacks, and it runs on through all that follows. Every block that any node has called final
must be kept, unless `assemble` declared its loss and it lies in a backup. With --control that follower is in
reach of the restart, and no block may be lost.
"""

import shutil
import signal
import threading
from collections import defaultdict

from harness.addresses import someone
from harness.case import CONTROL, WORK, say, until, verdict, wait_for
from harness.changing import Changing
from harness.disks import roll_back, snapshot
from harness.load import Load
from harness.loopback import http
from harness.operating import await_backup
from harness.runbook import OTHER_TIMELINE, assemble, card, follow, gather, join, restart, try_assemble

FOUNDERS, KEEPER, STRAY = range(3), 8, 9
producers, place = [3, 4, 5, 6, 7], WORK / "continuous"
net = Changing(3, 7, "300ms", settings=["chain.keep_blocks=100", "chain.checkpoint_blocks=16"], start=False)
net.marks = {i: WORK / f"marks{i}" for i in range(net.count)}
net.back_up_to(KEEPER, place)
for i in range(net.count):
    net.set_seeds(i, *FOUNDERS, *producers)
net.up()
load, over = Load(net, rate=100), threading.Event()
called_final: defaultdict[int, set[str]] = defaultdict(set)
paid: dict[str, int] = {}


def watch(i: int) -> None:
    """Notes each block that a node calls final."""
    while not over.wait(0.1):
        height = net.height(i)
        if height > 0 and (hash := http(f"{net.api(i)}/v1/blocks/{height}", timeout=2)[1]).get("final"):
            called_final[height].add(hash["hash"])


def pay(name: str) -> None:
    paid[name] = net.json("transfer", someone(name), 5, api=net.api(producers[0]))["ended_height"]


def check(after: str) -> None:
    if not all(net.whole(i, 90) for i in producers):
        verdict(True, f"the chain is not whole after {after}: {net.states()}{net.log(producers[0], 5)}")
    pay(after)
    say(f"after {after}, a payment is final in block {paid[after]}")


def lose_machines(*nodes: int) -> None:
    """Leaves them only the files that the runbook says to put back."""
    net.kill(*nodes)
    for i in nodes:
        shutil.rmtree(net.home(i) / "data")
        shutil.rmtree(WORK / f"marks{i}", ignore_errors=True)
        for file in net.home(i).iterdir():
            if file.name not in ("key.json", "genesis.json", "settings.toml", "committee", "timeline"):
                file.unlink()


for i in range(net.count):
    threading.Thread(target=watch, args=(i,), daemon=True).start()
for i in producers:
    assert net.change("--add", net.home(i) / "card.json", via=3)
    wait_for(lambda: net.metrics(i).get("voting") == 1)  # noqa: B023
for i in FOUNDERS:
    assert net.change("--remove", f"node{i}", via=3) and all(map(net.whole, producers))
    net.stop(i)
check("the founders have left")

net.kill(*producers, KEEPER, STRAY)
for i in *producers, KEEPER, STRAY:
    net.start(i)
check("a power cut")

lose_machines(3, 4)
net.start(3)
net.start(4)
check("two lost disks")

net.kill(5)
files, mark = snapshot(net, 5), (net.home(5) / "last-vote").read_bytes()
net.start(5)
check("a snapshot")
net.kill(5)
roll_back(net, 5, files)
(net.home(5) / "last-vote").write_bytes(mark)
shutil.rmtree(WORK / "marks5")
net.start(5)
check("a rollback")

await_backup(net, KEEPER, net.height(3))
lose_machines(KEEPER)
assert net.reach(net.height(3) + 10, 3)
pay("the backup's end")
assert net.reach(paid["the backup's end"], STRAY)
lose_machines(*producers)
if not CONTROL:
    net.signal(signal.SIGSTOP, STRAY)
for i in 3, 4, KEEPER:
    net.restore(i, place)
followers = [KEEPER, *[STRAY] * CONTROL]
assert gather(net, producers, followers)
net.stop(*producers)
cards = [card(net, i) for i in producers]
if "--may-lose-blocks" not in try_assemble(net, cards).stdout:
    verdict(True, "the loss was not declared")
lossy = assemble(net, cards, "--may-lose-blocks")
for i in *producers, *followers:
    join(net, i, lossy["hash"])
    net.start(i)
net.signal(signal.SIGCONT, STRAY)
check("the loss of every disk")
assert CONTROL or until(lambda: OTHER_TIMELINE in net.whole_log(STRAY), 30)

net.kill(6, 7)
producers = [3, 4, 5]
wait_for(lambda: net.get("/v1/status", 3)["confirmed_height"] > net.height(3) + 5, 30, "a stall of finality")
lossless = restart(net, producers, followers=followers, without=(6, 7))
check("two lost keys")
await_backup(net, KEEPER, net.height(3))
load.end()
over.set()

last, discarded = net.height(3), range(0)
if not CONTROL:
    assert net.state(STRAY).startswith("not ready") or net.get("/v1/status", STRAY)["stale"]
    discarded = range(lossy["height"] + 1, net.height(STRAY) + 1)
    strays = {it: net.block(it, STRAY)[1]["hash"] for it in discarded}
    kept = join(net, STRAY, lossless["hash"])["backup"]
    assert discarded[-1] >= paid.pop("the backup's end") > lossy["height"]
    lose_machines(0)
    net.restore(0, "--partial", kept)
    net.options = ["--serve-stale"]
    net.start(0)
    net.options = []
    if not until(lambda: {it: net.block(it, 0)[1].get("hash") for it in discarded} == strays, 30):
        verdict(True, "the discarded blocks are in no backup")
    for height, hash in strays.items():
        called_final[height].discard(hash)
    follow(net, STRAY, 3)
assert net.reach(last, STRAY) and net.reach(max(called_final), 3)
trust = ("--genesis", net.genesis, "--committee", lossless["committee"])
lost = [at for at, hashes in called_final.items() if hashes - {net.block(at, 3)[1].get("hash")}]
unpaid = [
    it for it in paid if "5.000000" not in net.run("balance", someone(it), *trust, api=net.api(3)).stdout
]
wrong = {
    f"final blocks {lost} are gone": lost,
    f"the payments after {unpaid} are gone": unpaid,
    "the loss of two keys was not lossless": not lossless["lossless"],
    "the audit fails": net.run("audit", *trust, api=net.api(3)).returncode,
    "the continuous backup is not sound": net.run("backup", "verify", place).returncode,
}
verdict(
    any(wrong.values()),
    "; ".join(it for it in wrong if wrong[it]),
    f"{len(called_final)} final blocks were kept, and {len(discarded)} discarded ones are backed up",
)
