"""A devnet whose nodes are this process's children, and the faults that it suffers.

Only one producer and the first follower ever lose a disk, which keeps a run inside the documented fault
model. That follower is the only seed of the other two, and the last of them suffers no fault at all.
"""

import asyncio
import json
import random
import re
import shutil
import signal
import subprocess
import time
import tomllib
from pathlib import Path

from .client import now
from .record import Fault, Trouble, Writer

START_S = 120
KINDS = ("kill", "pause", "restart all", "wipe", "old disk", "kill half", "pause half")


class Devnet:
    def __init__(self, program: Path, folder: Path, options: list[str], writer: Writer, seed: int) -> None:
        self.program, self.writer, self.rng = program, writer, random.Random(seed)
        manifest = folder / "devnet.json"
        with subprocess.Popen(
            [program, "devnet", "--dir", folder, "--followers", "3", *options], stdout=subprocess.DEVNULL
        ) as founder:
            deadline = now() + START_S
            while not manifest.exists() and founder.poll() is None and now() < deadline:
                time.sleep(0.05)
            try:
                described = json.loads(manifest.read_text())
            finally:
                founder.terminate()
        self.key = Path(described["key"])
        self.urls: list[str] = [node["api"] for node in described["nodes"]]
        self.homes = [Path(node["home"]) for node in described["nodes"]]
        *self.nodes, spared = range(len(self.homes))
        self.spared = [spared]
        self.doomed = [self.rng.choice(self.nodes[:-2]), self.nodes[-2]]
        seed = tomllib.loads((self.homes[-3] / "settings.toml").read_text())["peers"]["advertise"]
        for settings in (home / "settings.toml" for home in self.homes[-2:]):
            settings.write_text(re.sub(r"(?m)^seeds = .*$", f'seeds = ["{seed}"]', settings.read_text()))
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        self.start(self.nodes + self.spared)

    def start(self, nodes: list[int]) -> None:
        for node in nodes:
            with self.homes[node].with_suffix(".log").open("ab") as log:
                command: list[str | Path] = [self.program, "node", "--home", self.homes[node]]
                self.processes[node] = subprocess.Popen(command, stderr=log)

    def kill(self, nodes: list[int]) -> None:
        victims = {node: self.processes.pop(node) for node in nodes}
        for process in victims.values():
            process.kill()
        for node, process in victims.items():
            if (status := process.wait()) != -signal.SIGKILL:
                self.writer.add(Trouble(node, f"it exited by itself, with status {status}"))

    def stop(self) -> None:
        self.kill(list(self.processes))

    async def disturb(self, duration: float) -> None:
        """Deals the kinds of fault like cards, so that each comes up before any comes again."""
        end = now() + duration
        await asyncio.sleep(1)
        self.kill(self.doomed)
        for node in self.doomed:
            await asyncio.to_thread(shutil.copytree, self.homes[node] / "data", self.old_disk(node))
        self.start(self.doomed)
        while True:
            for kind in self.rng.sample(KINDS, len(KINDS)):
                await asyncio.sleep(self.rng.uniform(1, 4))
                if now() > end:
                    return
                await self.cause(kind)

    def old_disk(self, node: int) -> Path:
        return self.homes[node].with_suffix(".old")

    async def cause(self, kind: str) -> None:
        rng = self.rng
        if kind in ("wipe", "old disk"):
            nodes = rng.choice((self.doomed, self.doomed[:1]))
        elif kind == "restart all":
            nodes = self.nodes
        else:
            nodes = rng.sample(self.nodes, len(self.nodes) // 2 if kind.endswith("half") else 1)
        self.writer.add(Fault(now(), kind, nodes))
        outage = rng.uniform(0.1, 3)
        if kind.startswith("pause"):
            for sent, lasting in ((signal.SIGSTOP, outage), (signal.SIGCONT, 0)):
                for node in nodes:
                    self.processes[node].send_signal(sent)
                await asyncio.sleep(lasting)
            return
        self.kill(nodes)
        if kind in ("wipe", "old disk"):
            for node in nodes:
                await asyncio.to_thread(shutil.rmtree, self.homes[node] / "data")
                if kind == "old disk":
                    await asyncio.to_thread(shutil.copytree, self.old_disk(node), self.homes[node] / "data")
        await asyncio.sleep(outage)
        self.start(nodes)
