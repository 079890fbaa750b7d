"""A far producer stands at one block for as long as the chain is healthy, after a round that failed.

Thirteen producers make a block every 2 s, and one is 130 ms from the others. It has once had to fetch large
batches, such as those of a list's upload or of deployed contracts. Later it pauses for 4 s, and meanwhile a
leader dies while it sends its proposal, which names two batches that the paused producer has missed.
The next leader's block wins. Every peer has that block, yet the producer never asks for its batches.

Promise: a node that has been cut off fetches what it lacks from its peers (docs/internals/catching-up.md).

Cause: `Syncer::fetch` and `reply` in crates/replica/src/sync/fetch.rs. The proposal that lost stays wanted,
as one of the last three without a certificate. Its stripes get empty replies, which count as no failure: only
`attempt` counts those, and that sends nothing while over 192 KiB are thought to be on the way. One request
for a batch of the usual size is more than that, and fills the whole window too. So each empty reply is
followed by the same request to the next peer, and the block that won has no room. It needs so many peers that
one of them has always had its rest of 1 s, and the lower hash for the proposal that lost. So the story is
tried several times.
"""

import fcntl
import os
import queue
import random
import signal
import struct
import threading
import time
from contextlib import suppress

from harness.case import CONTROL, say, sh, spawn, until, verdict, wait_for
from harness.cluster import Cluster
from harness.modules import SPIN, module, section
from harness.signing import COIN, Account, deploy, submit

FAR, ONE_WAY_S, TRIES, WATCHED_S = 12, 0.065, 2 if CONTROL else 8, 40
TUNSETIFF, TAP = 0x400454CA, 0x1002


def tap(name: str) -> int:
    end = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(end, TUNSETIFF, struct.pack("16sH", name.encode(), TAP))
    return end


def delay(source: int, sink: int) -> None:
    held: queue.Queue[tuple[float, bytes]] = queue.Queue()

    def take() -> None:
        with suppress(OSError):
            while frame := os.read(source, 1 << 16):
                held.put((time.time() + ONE_WAY_S, frame))

    def give() -> None:
        for due, frame in iter(held.get, None):
            time.sleep(max(0, due - time.time()))
            with suppress(OSError):
                os.write(sink, frame)

    for work in take, give:
        threading.Thread(target=work, daemon=True).start()


class Distant(Cluster):
    def add_host(self, i: int) -> None:
        if i != FAR:
            return super().add_host(i)
        self.holders.append(holder := spawn("unshare", "-n", "sleep", "7200").pid)
        wait_for(lambda: os.readlink(f"/proc/{holder}/ns/net") != os.readlink("/proc/self/ns/net"))
        near, far = tap("near"), tap("eth0")
        sh("ip", "link", "set", "near", "master", "br0", "up")
        sh("ip", "link", "set", "eth0", "netns", holder)
        steps = f"ip link set lo up && ip addr add {self.host(i)}/24 dev eth0 && ip link set eth0 up"
        sh(*self.inside(i), "sh", "-c", steps)
        delay(near, far)
        delay(far, near)


net = Distant(13, block_time="2s")
sender, code = Account(net, 10**6 * COIN), module(SPIN)


def sleep_until(moment: float) -> None:
    time.sleep(max(0, moment - time.time()))


def lag() -> int:
    return net.height(0) - net.height(FAR)


def pause(contracts: int, leader_dies: bool) -> None:
    """Pauses the far producer for 4 s, in which so many large contracts are deployed."""
    signed = [
        sender.sign(deploy(code + section("data", random.randbytes(258_000)))) for _ in range(contracts)
    ]
    while True:
        sleep_until(start := time.time() // 2 * 2 + 2.7)
        leader = (int(net.metrics(0)["round"]) + 1) % net.count
        if 0 < leader < FAR - 1:
            break
    slot = start + 3.3
    net.signal(signal.SIGSTOP, FAR)
    sleep_until(slot - 1.5)
    entrances = [i for i in range(FAR) if i != leader]
    if not all(submit(net, entrances[at % len(entrances)], [it]) for at, it in enumerate(signed)):
        say("a deployment was refused")
    if leader_dies:
        sleep_until(slot - 0.25)
        others = ", ".join(net.host(i) for i in range(FAR))
        rules = (
            f"table ip t {{ chain o {{ type filter hook output priority 0; ip daddr "
            f"{{ {others} }} drop; }}; }}"
        )
        sh(*net.inside(leader), "nft", "-f", "-", stdin=rules)
        sleep_until(slot + 0.1)
        net.kill(leader)
    sleep_until(slot + 0.2)
    net.signal(signal.SIGCONT, FAR)
    if leader_dies:
        sleep_until(slot + 3)
        sh(*net.inside(leader), "nft", "flush", "ruleset")
        net.start(leader)
    sleep_until(slot + 8)
    fetched = net.metrics(FAR).get("fetched_batches_total")
    say(
        f"paused, {contracts} deployed, the leader died: {leader_dies}; {lag()} behind, "
        f"{fetched} batches fetched"
    )


for contracts in 16, 2:
    pause(contracts, False)
    wait_for(lambda: lag() <= 1, 60, "catching up after a plain pause")
for _ in range(TRIES):
    pause(2, not CONTROL)
    if not until(lambda: lag() <= 1, 4, 0.5):
        break
height, began = net.height(FAR), time.time()
has_caught_up = until(lambda: lag() <= 1, WATCHED_S, 1)
say(net.states(), f"with {net.metrics(FAR).get('mesh_peers')} peers", net.log(FAR, 3))
verdict(
    not has_caught_up and net.height(FAR) == height,
    f"the producer has stood at block {height} for {time.time() - began:.0f} s more, and is {lag()} behind",
    "the producer caught up every time",
)
