"""Networks that are held to a few cores, and the options that size them."""

import argparse
import os
import time
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

from harness.case import broken, say
from harness.loopback import http
from harness.net import Net


def options(**defaults: int) -> argparse.Namespace:
    """Each default is a number that an option of the same name can change."""
    parser = argparse.ArgumentParser()
    for name, default in defaults.items():
        parser.add_argument("--" + name.replace("_", "-"), type=int, default=default)
    parser.add_argument("--control", action="store_true")
    return parser.parse_args()


def take_cores(count: int) -> list[int]:
    """The first cores that the case may use. It keeps to the others itself, if there are any."""
    cores = sorted(os.sched_getaffinity(0))
    if len(cores) < count:
        broken(f"it needs {count} cores")
    os.sched_setaffinity(0, cores[count:] or cores)
    return cores[:count]


def start_on(net: Net, cores: Sequence[int], *nodes: int) -> None:
    for i in nodes or range(net.count):
        net.start(i, "taskset", "-c", ",".join(map(str, cores)))


def pin(net: Net, cores: Sequence[int]) -> None:
    for node in net.nodes.values():
        for thread in os.listdir(f"/proc/{node.pid}/task"):
            with suppress(OSError):
                os.sched_setaffinity(int(thread), cores)


def processor_seconds(net: Net) -> float:
    stats = (Path(f"/proc/{node.pid}/stat").read_text() for node in net.nodes.values())
    ticks = sum(int(it) for stat in stats for it in stat.rsplit(")", 1)[1].split()[11:13])
    return ticks / os.sysconf("SC_CLK_TCK")


def watch_slots(net: Net, label: str, slots: int) -> tuple[str, float]:
    """A mark for each of the next slots of 2 s, which is # if a final block is of that slot, and the
    cores that the nodes used meanwhile."""
    first, low = int(time.time()) // 2 + 1, http(net.api(0) + "/v1/status", timeout=60)[1]["final_height"]
    began, before = time.time(), processor_seconds(net)
    time.sleep(max(0, 2 * (first + slots) - time.time()))
    cores = (processor_seconds(net) - before) / (time.time() - began)
    time.sleep(2)
    blocks = (net.block(height)[1] for height in range(low + 1, net.height() + 1))
    filled = {block["time"] // 2000 for block in blocks if "time" in block}
    marks = "".join("#" if slot in filled else "." for slot in range(first, first + slots))
    say(f"{label}: {marks} on {cores:.2f} cores")
    return marks, cores


def demand_one_chain(net: Net) -> None:
    """Every node that is up must have the same final block at the first node's height."""
    height = net.height()
    up = [i for i in net.nodes if net.alive(i)]
    assert all(net.reach(height, i, 60) for i in up), net.states()
    assert len({net.block(height, i)[1]["hash"] for i in up}) == 1
