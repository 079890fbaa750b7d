"""Everything that once stopped the chain or killed a node, at once, beside the cooperative's own work.

Four producers have the default genesis, 2 GiB of memory and 1,024 open files each, and a window of 64 blocks.
The bench sends 2,000 transfers a second, pays a dividend to 400,000 members, and checks every balance.
Meanwhile a stranger sends all of harness/greedy.py, holds idle connections, stalls a follower's sync and
crowds a locked contract, and a member votes. Then a producer loses its disk, and must come back.
The kept snapshots take about 5 GB on each disk. --control leaves the stranger out.
"""

import json
import random
import resource
import shutil
import socket
import subprocess
import threading
import time
from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from datetime import UTC, datetime

from harness import greedy
from harness.addresses import crowd, sheet
from harness.case import CONTROL, WORK, say, spawn, until, verdict, wait_for
from harness.faults import as_group, nft
from harness.loopback import http
from harness.modules import locked_contract
from harness.net import Net, ballot
from harness.signing import COIN, Account, call, submit

LIMITS = ("prlimit", f"--data={2 << 30}", "--nofile=1024", "--core=0")
SCENARIO = """seed = 1
network = { producers = 4 }
load = { rate = 2_000, accounts = 400_000, senders = 20_000, request_size = 10, reads = 20, resend = true }
payout = { at = "2s" }
"""

resource.setrlimit(resource.RLIMIT_NOFILE, resource.getrlimit(resource.RLIMIT_NOFILE)[1:] * 2)
net = Net(4, block_time="2s", settings=["chain.keep_blocks=64", "chain.archive=false"], start=False)
producers = range(4)
for i in producers:
    net.start(i, *LIMITS)
assert all(net.ready(i) == "ready" for i in producers), net.states()
bench_key = net.user(10**11)[0]
voter_key, voter = net.user()
treasury = net.treasury(sheet([("voter", voter, 90), *crowd(30_000)]))["treasury"]
net.json(*ballot(treasury, "open", "first", "Agreed?"))
net.json(*ballot(treasury, "close", "first"))

stranger = Account(net, 100_000 * COIN)
codes = (greedy.deep_writer, greedy.nester, greedy.wide_hoarder, greedy.deep_hoarder, greedy.boaster)
writer, nester, wide, deep, boaster = (stranger.deploy(it()) for it in codes)
taker, spinner = stranger.deploy(greedy.option_taker()), locked_contract(net)[0]
if not CONTROL:
    stranger.deploy(greedy.zero_tag())
assert stranger.do(call(writer, "build", units=100_000))["status"] == "succeeded"
boast = stranger.do(call(boaster, "run"))["id"]
assert net.reach(net.height() // 64 * 64 + 70, seconds=300), "no checkpoint has passed"

(WORK / "scenario.toml").write_text(SCENARIO)
words = net.command("--json", "bench", WORK / "scenario.toml", api=net.api(), key=bench_key)
with open(WORK / "report", "w") as out, open(WORK / "progress", "w") as progress:
    bench = spawn(*words, stdout=out, stderr=progress, stdin=subprocess.DEVNULL)
wait_for(lambda: bench.poll() is not None or "The load begins" in (WORK / "progress").read_text(), 600)
assert bench.poll() is None, (WORK / "progress").read_text()
say("the load begins at height", net.height())

over, tally = threading.Event(), Counter[tuple[str, object]]()


def repeat(name: str, gap: float, act: Callable[[int], object], rounds: int = 10**9) -> None:
    """Does it to each producer in turn, and counts what came of it."""

    def work() -> None:
        for turn in range(0 if CONTROL else rounds):
            tally[name, act(turn % 4)] += 1
            if over.wait(gap):
                return

    threading.Thread(target=work, daemon=True).start()


def calls(contract: str, method: str, count: int, size: int = 0, units: int = 2000) -> Callable[[int], bool]:
    sender = Account(net, 10_000 * COIN)

    def send(i: int) -> bool:
        actions = (call(contract, method, random.randbytes(size), units) for _ in range(count))
        return bool(submit(net, i, [sender.sign(it) for it in actions]))

    return send


def asks(path: str, body: object = None) -> Callable[[int], int]:
    return lambda i: http(net.api(i) + path, body, 120)[0]


def idles(i: int) -> int:
    idle: list[socket.socket] = []
    with suppress(OSError):
        idle.extend(socket.create_connection(("127.0.0.1", net.port + 2 * i + 1), 5) for _ in range(1100))
    time.sleep(2.5)
    return len(idle)


repeat("deep writes", 0, calls(writer, "write", 900), 1)
repeat("nested snapshots", 10, calls(nester, "keep", 1000), 30)
repeat("simulations", 1, asks(f"/v1/contracts/{wide}/simulate", {"method": "run"}))
repeat("views", 1, asks(f"/v1/contracts/{deep}/view", {"method": "run"}))
repeat("events", 1, asks(f"/v1/transactions/{boast}"))
for _ in range(4):
    repeat("arguments", 1, asks(f"/v1/contracts/{taker}/view", greedy.EMPTY_STRUCTS))
repeat("idle connections", 1, idles)
if not CONTROL:
    nft([f"meta skgid 40004 tcp dport {net.port + 2 * i + 1} reject" for i in producers])
    net.join(greedy.stalling_relay(net.port + 7), wrapper=as_group(4))

peak = [0] * 4


def watch() -> None:
    while not over.wait(0.2):
        peak[:] = (max(peak[i], net.megabytes(i)) for i in producers)


threading.Thread(target=watch, daemon=True).start()
crowding = calls(spinner, "main", 25, 65_536, 10)
closes = datetime.fromtimestamp(time.time() + 90, UTC)
net.json(*ballot(treasury, "open", "agm", "Agreed?", "--closes", closes.strftime("%Y-%m-%dT%H:%M:%SZ")))
net.begin("running", *ballot(treasury, "tally", "first"))
tally.update(("crowd", crowding(0)) for _ in range(0 if CONTROL else 68))
vote = net.json(*ballot(treasury, "vote", "agm", "yes"), "--wait", "none", key=voter_key)
ahead = closes.timestamp() - time.time()
voted = net.ended(vote["id"], 300)["status"]
say(f"a vote that was acknowledged {ahead:.0f} s before the deadline has {voted}")

until(lambda: bench.poll() is not None or not all(map(net.alive, producers)), 1800, 1)
lived = all(map(net.alive, producers))
say(net.states(), "Peaks in MB:", peak, "Disks in MB:", [net.disk_megabytes(i) for i in producers])
for i in producers:
    if not net.alive(i):
        say(f"the end of producer {i}'s log:", net.whole_log(i)[-1500:])
say("the stranger got", dict(tally))
say("the bench:", bench.poll(), (WORK / "progress").read_text()[-600:])
report = json.loads((WORK / "report").read_text() or "{}")
say({name: it for name, it in report.items() if not isinstance(it, list) or name == "violation_examples"})

net.kill(2)
shutil.rmtree(net.home(2) / "data")
net.start(2, *LIMITS)
joined = net.ready(2, 900)
say("the wiped producer is", joined, net.states(), "Peaks in MB:", peak)
over.set()
faults = {
    "a producer stopped": not lived or not all(map(net.alive, producers)),
    "the bench failed": bench.poll() != 0 or report["violations"],
    "a vote was not counted": voted != "succeeded",
    "the wiped producer did not join": joined != "ready",
}
shown = [name for name, it in faults.items() if it]
verdict(shown, ", and ".join(shown), "no producer stopped, every answer was right, and the wiped one joined")
