"""A chain of 0.5.0 that has lost blocks takes this release, beside nodes of its lost branch that run 0.5.0.

The lost branch has seated a fifth producer. That one and a follower joined it by a state sync, so they cannot
see the conflict, and a supervisor starts them whenever they stop. The four producers are upgraded one by one,
and stall twice. They must believe neither node, keep every block, and say what to do. One lossless restart
then ends the doubt. With --control the two nodes stay off.
"""

import time

from harness.addresses import someone
from harness.case import BINARY, CONTROL, WORK, fifth_release, say, verdict, wait_for
from harness.changing import Changing
from harness.operating import lose_disks
from harness.runbook import restart

SETTINGS = ["chain.checkpoint_blocks=16", "chain.sync_gap_blocks=32"]
net, producers, strays = Changing(4, 2, "100ms", binary=fifth_release(), settings=SETTINGS), range(4), (4, 5)
assert net.reach(10)
net.json("backup", "--home", net.home(0), WORK / "backup")
lose_disks(net, *strays)
assert net.reach(300)
for i in strays:
    net.start(i)
assert net.ready(4) == "ready" and net.change("--add", net.home(4) / "card.json")
wait_for(lambda: net.metrics(4).get("voting") == 1)
assert all(net.reach(net.height() + 20, i) and "fetched a final state" in net.whole_log(i) for i in strays)
net.kill(*strays)
lose_disks(net, *producers)
net.options = ["--ignore-followers"]
for i in producers:
    net.restore(i, WORK / "backup")
    net.start(i, trust_disk=True)
net.options = []
assert all(map(net.whole, producers))
final: dict[int, str] = {}


def start_strays() -> None:
    binary, net.binary = net.binary, fifth_release()
    for i in () if CONTROL else strays:
        if not net.alive(i):
            net.start(i)
    net.binary = binary


def check(after: str) -> None:
    start_strays()
    if not all(net.whole(i, 40) and net.seats(i) == [0, 1, 2, 3] for i in producers):
        verdict(True, f"the chain is not its own after {after}: {net.states()}{net.log(0, 5)}")
    height = net.json("transfer", someone(after), 5)["ended_height"]
    final[height] = net.block(height)[1]["hash"]
    say(f"after {after}:", net.states())


def stall(*nodes: int) -> None:
    """Lasts longer than a node waits for proof before a state sync."""
    net.stop(*nodes)
    for _ in range(5):
        start_strays()
        time.sleep(5)
    for i in nodes:
        net.start(i)


check("the restore")
net.binary = BINARY
for i in producers:
    net.stop(i)
    net.start(i)
    check(f"the upgrade of producer {i}")
stall(2, 3)
check("a stall")
is_told = all("has lost blocks before" in net.whole_log(i) for i in producers)
is_lossless = restart(net, producers)["lossless"]
check("the restart")
stall(2, 3)
check("a stall on the new timeline")
assert all(net.reach(max(final), i) for i in producers)
wrong = {
    "a final block is gone": any(
        net.block(at, i)[1].get("hash") != final[at] for at in final for i in producers
    ),
    "a producer has set blocks aside": any(net.files(i, "aside-*") for i in producers),
    "the producers did not say what to do": not is_told,
    "the restart was not lossless": not is_lossless,
    "a producer still doubts": any("has lost blocks before" in net.whole_log(i) for i in producers),
}
verdict(
    any(wrong.values()),
    "; ".join(it for it in wrong if wrong[it]),
    "the chain kept its guard, and its blocks",
)
