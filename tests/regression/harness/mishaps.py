"""Real commands that die while they send, and the late copies of what they sent."""

import os
import random
import re
import subprocess
import tempfile
import time
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

from harness.case import WORK, until, wait_for
from harness.laggard import Holder
from harness.net import Done, Net

Words = tuple[object, ...]


@dataclass
class Copy:
    """A transaction that a command has signed, as it went to the node."""

    id: str
    request: bytes
    command: str

    def nonce(self) -> int:
        """As the command prints it at a time-out. It follows a count, the chain and the sender."""
        body = self.request.partition(b"\r\n\r\n")[2]
        return int.from_bytes(body[52:60], "little")


class Terminal:
    """Runs commands exactly as typed, and keeps a transcript."""

    def __init__(self, net: Net, rng: random.Random) -> None:
        self.net, self.rng, self.holder = net, rng, Holder(net.port)
        self.late, self.transcript, self.counts = list[Copy](), list[str](), Counter[str]()
        self.shared = Path(tempfile.mkdtemp(dir=WORK))
        self.change_machine()

    def change_machine(self) -> None:
        """Later commands find none of the earlier ones' notes, but for those in the shared folder."""
        folders = {"XDG_STATE_HOME": tempfile.mkdtemp(dir=WORK), "MARROWGATE_RECORDS": str(self.shared)}
        self.environment = os.environ | folders

    def start(self, key: Path, words: Words, api: str = "") -> subprocess.Popen[str]:
        command = self.net.command(*words, key=key, api=api, as_typed=True)
        pipe, nothing = subprocess.PIPE, subprocess.DEVNULL
        self.transcript.append(f"{key.stem}$ {' '.join(map(str, words))}")
        return subprocess.Popen(
            command, stdin=nothing, stdout=pipe, stderr=pipe, text=True, env=self.environment
        )

    def finish(self, child: subprocess.Popen[str]) -> Done:
        out, err = child.communicate()
        if child.returncode > 0:
            self.transcript.append("    " + err.strip())
        return Done(child.args, child.returncode, out, err)

    def run(self, key: Path, *words: object) -> Done:
        return self.finish(self.start(key, words))

    def hold(self, key: Path, *words: object, passes: int = 0) -> Copy | None:
        """Kills the command at a sending, which is kept back. There is none if it ends first."""
        self.holder.passes, self.holder.kept = passes, b""
        child = self.start(key, words, self.holder.api)
        wait_for(lambda: self.holder.kept or child.poll() is not None, 120, "a sending")
        child.kill()
        ids = re.findall(r"sending transaction (\w+)", self.finish(child).stderr)
        if not self.holder.kept:
            return None
        self.late.append(Copy(ids[-1] if ids else "", self.holder.kept, " ".join(map(str, words))))
        self.transcript.append("    dies, and its transaction is held")
        self.counts["held"] += 1
        return self.late[-1]

    def interrupt(self, key: Path, *words: object) -> None:
        """Kills a command that sends nothing, at about the time that it takes."""
        child = self.start(key, words)
        time.sleep(self.rng.random() / 10)
        child.kill()
        self.finish(child)

    def release(self, copy: Copy, *, waits: bool = True) -> None:
        self.holder.release(copy.request)
        self.transcript.append(f"a copy arrives of {copy.command}")
        self.counts["copies"] += 1
        if waits:
            until(lambda: self.net.status(copy.id) not in ("pending", "waiting", "running"), 60)
            assert self.net.reach(self.net.height() + 2)

    def stumble(self, key: Path, *words: object) -> bool:
        """A first try of a command, whose outcome nobody learns. Says if its transaction is arriving now."""
        passes, arrives, waits, moves = (self.rng.random() < it for it in (0.2, 0.5, 0.5, 0.5))
        if (copy := self.hold(key, *words, passes=passes)) and arrives:
            self.release(copy, waits=waits)
        if moves:
            self.change_machine()
        return bool(copy) and arrives and not waits
