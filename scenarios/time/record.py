#!/usr/bin/env python3
"""Runs a node or the bench, and records what it and its machine do, for table.py. Linux only.

FOLDER gets `machine.json`, the program's `output`, its `log` with a time on every line, and
`samples`, which has one JSON object every 2 s. A counter is written as its growth since the last.
"""

import argparse
import collections
import contextlib
import http.client
import json
import math
import os
import signal
import subprocess
import sys
import threading
import time
import urllib.request
from pathlib import Path
from typing import Any

Figures = dict[str, float]

# Samples are taken late in a slot of 2 s, when a calm block is long final.
PERIOD_S, OFFSET_S = 2, 1.3
TICK_MS = 1000 // os.sysconf("SC_CLK_TCK")
NODE_LOG = "warn,marrowgate=info,marrowgate_replica::stages=debug,marrowgate_node::runtime=debug"
CPU_STATES = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
# The threads for which each sample says where the kernel has them waiting.
TRACED = {"execute", "checkpoint", "prune", "replica"}
UNANSWERED = (OSError, http.client.HTTPException)
# As in the scenarios: the leader dies 3 s after the landing, 5 ms before its slot, for 20 s.
KILL_AFTER_MS, KILL_BEFORE_SLOT_MS, DOWN_S = 3_000, 5, 20


def read(path: str) -> str:
    """The file's text, or nothing if its thread has ended or this kernel lacks it."""
    try:
        with open(path) as file:
            return file.read()
    except OSError:
        return ""


def get(url: str, timeout_s: float = 1.5) -> str:
    with urllib.request.urlopen(url, timeout=timeout_s) as answer:
        return str(answer.read().decode())


def describe_machine(site: str, interface: str) -> dict[str, Any]:
    def loop_ms() -> int:
        began = time.perf_counter()
        sum(number * number for number in range(2_000_000))
        return round(1000 * (time.perf_counter() - began))

    processor = read("/proc/cpuinfo")
    return {
        "site": site,
        "cores": os.cpu_count(),
        "ifma": "avx512ifma" in processor,
        "loop_ms": sorted(loop_ms() for _ in range(5))[2],
        "congestion": read("/proc/sys/net/ipv4/tcp_congestion_control").strip(),
        "mtu": read(f"/sys/class/net/{interface}/mtu").strip(),
    }


def machine_counters(interface: str, disk: str) -> Figures:
    ticks = read("/proc/stat").split()[1:]
    found: Figures = {f"cpu.{name}": int(it) * TICK_MS for name, it in zip(CPU_STATES, ticks, strict=False)}
    for resource in ["cpu", "io", "memory"]:
        for line in read(f"/proc/pressure/{resource}").splitlines():
            found[f"pressure.{resource}.{line[:4]}"] = int(line.rpartition("=")[2]) // 1000
    for name in ["rx_bytes", "tx_bytes", "rx_packets", "tx_packets"]:
        found[f"net.{name}"] = int(read(f"/sys/class/net/{interface}/statistics/{name}") or 0)
    tcp = [it.split() for it in read("/proc/net/snmp").splitlines() if it.startswith("Tcp:")]
    found |= {f"tcp.{name}": int(it) for name, it in zip(*tcp, strict=True) if name.endswith("Segs")}
    if io := [int(it) for it in read(f"/sys/block/{disk}/stat").split()]:
        found |= {"disk.reads": io[0], "disk.read_kib": io[2] // 2, "disk.busy_ms": io[9]}
        found |= {"disk.writes": io[4], "disk.written_kib": io[6] // 2}
    return found | {"recorder.ms": round(1000 * time.process_time())}


class Threads:
    """Sums, by their names, the time that threads ran and that they waited for a core."""

    def __init__(self) -> None:
        self.last: dict[str, tuple[int, int]] = {}

    def sample(self, pid: int) -> tuple[Figures, dict[str, str]]:
        grown: Figures = collections.defaultdict(int)
        waits, seen = {}, {}
        for task in map(str, sorted(Path(f"/proc/{pid}/task").glob("*"), key=lambda it: int(it.name))):
            stat, times = read(f"{task}/stat"), read(f"{task}/schedstat").split()
            if not stat or not times:
                continue
            name, _, rest = stat.partition("(")[2].rpartition(")")
            seen[task] = int(times[0]) // 10**6, int(times[1]) // 10**6
            before = self.last.get(task, (0, 0))
            for kind, now, then in zip(["run", "queued"], seen[task], before, strict=True):
                grown[f"{kind}.{name.rstrip('-0123456789')}"] += now - then
            # A helper takes the name of the thread that started it.
            if name in TRACED and name not in waits:
                waits[name] = "running" if rest[1] == "R" else read(f"{task}/wchan")
        self.last = seen
        return grown, waits


def node_metrics(api: str) -> tuple[Figures, Figures]:
    """The node's counters and its gauges, without those for each bucket, producer or route."""
    counters: Figures = {}
    gauges: Figures = {}
    for line in get(f"{api}/metrics").splitlines():
        if line.startswith("#") or any(it in line for it in ["_bucket", "producer=", "route="]):
            continue
        name, _, value = line.removeprefix("marrowgate_").rpartition(" ")
        is_counter = name.partition("{")[0].endswith(("_total", "_sum", "_count"))
        (counters if is_counter else gauges)[name.replace('"', "")] = float(value)
    return counters, gauges


class Program:
    def __init__(self, command: list[str], folder: Path) -> None:
        self.command, self.folder = command, folder
        self.log = (folder / "log").open("a", buffering=1)
        self.is_down_on_purpose = False
        self.start()

    def note(self, line: str) -> None:
        self.log.write(f"{time.time():.3f} {line.rstrip()}\n")

    def start(self) -> None:
        with (self.folder / "output").open("a") as output:
            self.process = subprocess.Popen(
                self.command,
                stdout=output,
                stderr=subprocess.PIPE,
                text=True,
                env={"MARROWGATE_LOG": NODE_LOG, **os.environ},
            )
        self.copier = threading.Thread(target=self.copy_log)
        self.copier.start()

    def copy_log(self) -> None:
        for line in self.process.stderr or []:
            self.note(line)

    def kill_and_restart(self) -> None:
        self.is_down_on_purpose = True
        self.process.kill()
        self.note("killed as the leader")
        time.sleep(DOWN_S)
        self.start()
        self.is_down_on_purpose = False


def kill_if_leader(program: Program, api: str, look_s: float) -> None:
    """Every producer works out the same victim from the block in which the dividend lands."""

    def ask(path: str) -> Any:
        while True:
            with contextlib.suppress(*UNANSWERED):
                return json.loads(get(f"{api}/v1/{path}", 10))
            time.sleep(0.1)

    while not (payouts := [it for it in ask("computations")["computations"] if is_payout(it)]):
        time.sleep(look_s)
    chain, me, genesis = ask("chain"), ask("status")["producer"], ask("genesis")["genesis"]
    while not has_landed(payout := ask(f"transactions/{payouts[0]['id']}")):
        time.sleep(0.5)
    block = ask(f"blocks/{payout['ended_height']}")
    slot_ms = genesis["params"]["block_time_ms"]
    slots = math.ceil(KILL_AFTER_MS / slot_ms)
    if (block["producer"] + slots) % len(chain["producers"]) == me:
        began_ms = block["time"] - block["time"] % slot_ms
        time.sleep(max(0, (began_ms + slots * slot_ms - KILL_BEFORE_SLOT_MS) / 1000 - time.time()))
        program.kill_and_restart()


def has_landed(payout: dict[str, Any]) -> bool:
    return bool(payout["final"]) and payout["status"] == "succeeded"


def is_payout(computation: dict[str, Any]) -> bool:
    """Of the bench's long calls, only the treasury's pay a tip."""
    return int(computation["tip"]) > 0


def record(program: Program, arguments: argparse.Namespace) -> None:
    threads, last = Threads(), machine_counters(arguments.interface, arguments.disk)
    with (arguments.folder / "samples").open("a", buffering=1) as samples:
        while program.process.poll() is None or program.is_down_on_purpose:
            time.sleep(PERIOD_S - (time.time() - OFFSET_S) % PERIOD_S)
            at_s, counters = time.time(), machine_counters(arguments.interface, arguments.disk)
            grown, waits = threads.sample(program.process.pid)
            gauges: Figures = {}
            if arguments.api:
                with contextlib.suppress(*UNANSWERED):
                    of_node, gauges = node_metrics(arguments.api)
                    counters |= of_node
            for name, now in counters.items():
                # A node that was started again counts from 0.
                then = last.get(name, 0)
                is_reset = now < then and not name.startswith("cpu.")
                grown[name] = round(now if is_reset else now - then, 3)
            last |= counters
            grown = {name: it for name, it in grown.items() if it}
            sample = {"at_s": round(at_s, 2), "grown": grown, "gauges": gauges, "waits": waits}
            samples.write(json.dumps(sample, separators=(",", ":")) + "\n")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--api", help="the node's own URL. Leave it out for the bench")
    parser.add_argument("--site", default="one")
    parser.add_argument("--interface", default="eth0", help="the one that leads to the others")
    parser.add_argument("--disk", default="vda", help="the one that holds the home")
    parser.add_argument(
        "--kill-leader",
        type=float,
        metavar="SECONDS",
        help="carry out the day's kill_leader, looking for the dividend this often",
    )
    parser.add_argument("folder", type=Path)
    parser.add_argument("command", nargs=argparse.REMAINDER)
    arguments = parser.parse_args()
    arguments.folder.mkdir(parents=True)
    machine = describe_machine(arguments.site, arguments.interface)
    (arguments.folder / "machine.json").write_text(json.dumps(machine))
    program = Program(arguments.command, arguments.folder)
    for number in [signal.SIGINT, signal.SIGTERM]:
        signal.signal(number, lambda it, _: program.process.send_signal(it))
    if arguments.kill_leader:
        task = (program, arguments.api, arguments.kill_leader)
        threading.Thread(target=kill_if_leader, args=task, daemon=True).start()
    record(program, arguments)
    program.copier.join()
    program.note(f"exited with {program.process.returncode}")
    return program.process.returncode


if __name__ == "__main__":
    sys.exit(main())
