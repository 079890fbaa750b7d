"""A devnet whose nodes are this process's children.

It has three followers. The first is the only seed of the other two, and the last suffers no fault at all.
"""

import asyncio
import contextlib
import json
import os
import re
import resource
import signal
import subprocess
import time
import tomllib
from pathlib import Path

from . import machines
from .client import now
from .disks import marks
from .record import Trouble, Writer

FOLLOWERS = 3
START_S = 120
FAILING_S = 3
STOP_S = 60
STATE_BLOCKS = 100


def with_clock(error_s: int) -> dict[str, str]:
    """An environment in which the wall clock is that far out."""
    library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)
    if not library:
        raise FileNotFoundError("a wrong clock needs libfaketime: install the package `faketime`")
    fake = {"FAKETIME_DONT_FAKE_MONOTONIC": "1", "FAKETIME_FORCE_MONOTONIC_FIX": "0", "NO_FAKE_STAT": "1"}
    return {**os.environ, "LD_PRELOAD": str(library), "FAKETIME": f"{error_s:+}", **fake}


def found(program: Path, folder: Path, options: list[str]) -> str:
    """Makes the homes, and returns `devnet.json`."""
    manifest = folder / "devnet.json"
    with subprocess.Popen(
        [program, "devnet", "--dir", folder, "--followers", str(FOLLOWERS), *options],
        stdout=subprocess.DEVNULL,
    ) as founder:
        deadline = now() + START_S
        while not manifest.exists() and founder.poll() is None and now() < deadline:
            time.sleep(0.05)
        try:
            return manifest.read_text()
        finally:
            founder.terminate()


class Devnet:
    def __init__(self, program: Path, manifest: str, writer: Writer, isolated: bool, is_old: bool) -> None:
        self.program, self.writer, self.isolated, self.is_old = program, writer, isolated, is_old
        described = json.loads(manifest)
        self.key = Path(described["key"])
        self.urls: list[str] = [node["api"] for node in described["nodes"]]
        self.homes = [Path(node["home"]) for node in described["nodes"]]
        *self.nodes, self.spared = range(len(self.homes))
        self.producers, self.seed = self.nodes[:-2], self.nodes[-2]
        self.endpoints: list[str] = [
            tomllib.loads((home / "settings.toml").read_text())["peers"]["advertise"] for home in self.homes
        ]
        seed = self.endpoints[self.seed]
        for settings in (home / "settings.toml" for home in self.homes[-2:]):
            settings.write_text(re.sub(r"(?m)^seeds = .*$", f'seeds = ["{seed}"]', settings.read_text()))
        if isolated:
            self.partition([])
            for home in self.homes:
                machines.move_to_a_disk(home)
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        self.programs: dict[int, Path] = {}
        """Those of the nodes that have been given another release."""
        self.wrong_clock: dict[int, int] = {}
        self.backup: Path | None = None
        self.start([*self.nodes, self.spared])

    def send_backup(self) -> None:
        """Has the first follower keep a continuous backup, on a disk of its own."""
        self.kill([self.seed])
        self.backup = self.homes[self.seed].with_name("backup").resolve()
        self.backup.mkdir()
        machines.move_to_a_disk(self.backup)
        settings = self.homes[self.seed] / "settings.toml"
        others = re.sub(r"(?ms)^\[backup\].*?(?=^\[|\Z)", "", settings.read_text())
        settings.write_text(f'{others}\n[backup]\nto = "{self.backup}"\nstate_blocks = {STATE_BLOCKS}\n')
        self.start([self.seed])

    def data(self, node: int) -> Path:
        return self.homes[node] / "data"

    def address(self, node: int) -> str:
        return str(json.loads((self.homes[node] / "key.json").read_text())["address"])

    def partition(self, side: list[int]) -> None:
        """Cuts these nodes off from the others. The spared follower still reaches both sides."""
        pairs = (
            (one, other) for one in self.nodes for other in self.nodes if (one in side) != (other in side)
        )
        machines.cut_links(
            len(self.homes), [(one, int(self.endpoints[other].rpartition(":")[2])) for one, other in pairs]
        )

    async def upgrade(self, program: Path) -> None:
        """Stops the nodes one by one, and so at different heights, and then starts the new release."""
        nodes = list(self.processes)
        for node in nodes:
            if trouble := await asyncio.to_thread(self.stop_cleanly, node):
                self.writer.add(Trouble(node, trouble))
        self.program, self.is_old = program, False
        self.start(nodes)

    def start(self, nodes: list[int], *options: str) -> None:
        for node in nodes:
            with self.homes[node].with_suffix(".log").open("ab") as log:
                program = self.programs.get(node, self.program)
                command: list[str | Path] = [program, "node", "--home", self.homes[node], *options]
                command += [] if self.is_old else ["--marks", marks(self.homes[node])]
                group = machines.FIRST_GROUP + node if self.isolated else None
                env = with_clock(self.wrong_clock[node]) if node in self.wrong_clock else None
                # The node inherits that SIGXFSZ is ignored, so a write past its limit only fails.
                self.processes[node] = subprocess.Popen(
                    command, stderr=log, env=env, group=group, restore_signals=False
                )

    def signal(self, nodes: list[int], sent: signal.Signals) -> None:
        for node in nodes:
            self.processes[node].send_signal(sent)

    def kill(self, nodes: list[int]) -> None:
        self.signal(nodes, signal.SIGKILL)
        for node in nodes:
            if (status := self.processes.pop(node).wait()) != -signal.SIGKILL:
                self.writer.add(Trouble(node, f"it exited by itself, with status {status}"))

    def fail_writes(self, node: int, past_bytes: int) -> None:
        """Lets the node write no file past that size: as near to a full disk as one gets without root.

        It may stop by itself, and is killed if it has not soon done so.
        """
        process = self.processes.pop(node)
        resource.prlimit(process.pid, resource.RLIMIT_FSIZE, (past_bytes, past_bytes))
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(FAILING_S)
        process.kill()
        process.wait()

    def stop_cleanly(self, node: int) -> str | None:
        """Says what went wrong, if anything."""
        process = self.processes[node]
        process.terminate()
        try:
            status = process.wait(STOP_S)
        except subprocess.TimeoutExpired:
            self.kill([node])
            return f"it was still running {STOP_S} s after SIGTERM"
        del self.processes[node]
        return f"SIGTERM ended it with status {status}" if status else None

    def back_up(self, node: int, folder: Path) -> str | None:
        """Says what went wrong, if anything."""
        command: list[str | Path] = [self.program, "backup", "--home", self.homes[node], folder]
        done = subprocess.run(command, capture_output=True, text=True, check=False)
        return f"`backup` failed: {done.stderr}" if done.returncode else None

    def operate(self, node: int, *words: str | Path) -> str:
        """Runs a command on a stopped node's home. It must succeed."""
        command = [self.program, *words, "--home", self.homes[node], "--json"]
        done = subprocess.run(command, capture_output=True, text=True, check=False)
        if done.returncode:
            raise RuntimeError(f"node {node}: {words} failed: {done.stderr}")
        return done.stdout

    def stop(self) -> None:
        self.kill(list(self.processes))
