"""A network of real nodes on loopback, and the command line that talks to it."""

import json
import os
import random
import re
import signal
import subprocess
import tempfile
import time
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any

from harness.addresses import someone
from harness.case import (
    BINARY,
    RULES_5,
    RULES_6,
    WORK,
    broken,
    capture,
    fifth_release,
    say,
    sh,
    sixth_release,
    spawn,
    until,
    wait_for,
)
from harness.counts import missing_counts
from harness.loopback import free_ports, http
from harness.replaced import replace_genesis

Done = subprocess.CompletedProcess[str]


class Net:
    """Producers, then followers. `binary` makes the homes and runs nodes and commands until it is changed."""

    options: Sequence[str] = ()
    """Further options for every node that is started."""

    gives_pins = True
    """Whether new homes, proofs and audits are given a trusted committee once they need one."""

    def __init__(
        self,
        producers: int = 1,
        followers: int = 0,
        block_time: str = "300ms",
        sets: Sequence[str] = (),
        settings: Sequence[str] = (),
        binary: Path = BINARY,
        start: bool = True,
    ) -> None:
        self.dir, self.binary = Path(tempfile.mkdtemp(dir=WORK)) / "net", binary
        self.producers, self.count = producers, producers + followers
        self.port, self.key = free_ports(2 * self.count + 12), self.dir / "key.json"
        self.nodes: dict[int, subprocess.Popen[Any]] = {}
        # What each node was last started with, and the folders of marks that are not the usual one.
        self.wrappers: dict[int, tuple[object, ...]] = {}
        self.marks: dict[int, object] = {}
        if binary == BINARY and (RULES_5 or RULES_6):
            self.binary = fifth_release() if RULES_5 else sixth_release()
        self.make_homes([f"--block-time={block_time}", *(f"--set={it}" for it in sets)], settings)
        self.binary = binary
        if "REGRESSION_REPLACED" in os.environ and binary == BINARY:
            replace_genesis(self)
        if start:
            self.up()

    def make_homes(self, terms: list[str], settings: Sequence[str]) -> None:
        options = [f"--setting={it}" for it in ("process.threads=2", *settings)]
        options += [f"--producers={self.producers}", f"--followers={self.count - self.producers}"]
        options += [f"--base-port={self.port}", "--hosts=" + ",".join(map(self.host, range(self.count)))]
        sh(self.binary, "devnet", "--dir", self.dir, *terms, *options)
        for i in range(self.count):
            self.edit(i, '"0.0.0.0:', f'"{self.host(i)}:')
            self.admit_anyone(i)

    def admit_anyone(self, i: int) -> None:
        """Cases add nodes while the others run, and `peers admit` would take a restart of each."""
        file = self.home(i) / "settings.toml"
        text = re.sub(r"(?m)^admit = .*$", "#admit = []", file.read_text())
        file.write_text(text.replace("#admit_anyone = false", "admit_anyone = true"))

    def host(self, i: int) -> str:
        return "127.0.0.1"

    def home(self, i: int) -> Path:
        return self.dir / f"node{i}"

    def api(self, *nodes: int) -> str:
        return ",".join(f"http://127.0.0.1:{self.port + 2 * i}" for i in nodes or range(self.count))

    def edit(self, i: int, old: str, new: str) -> None:
        file = self.home(i) / "settings.toml"
        file.write_text(file.read_text().replace(old, new))

    def set(self, i: int, name: str, value: object) -> None:
        """Sets a line of the [chain] section."""
        file, line = self.home(i) / "settings.toml", f"{name} = {value}"
        text, found = re.subn(rf"(?m)^#? ?{name} = .*$", line, file.read_text())
        file.write_text(text if found else text.replace("[chain]\n", f"[chain]\n{line}\n"))

    def start(self, i: int, *wrapper: object, trust_disk: bool = False, home: Path | None = None) -> None:
        words = ["node", "--home", home or self.home(i), *["--trust-disk"] * trust_disk, *self.options]
        words += ["--marks", self.marks[i]] if i in self.marks else []
        self.wrappers[i] = wrapper
        if i not in self.nodes and not (self.home(i) / "timeline").exists() and (pin := self.pin()):
            self.set(i, "committee", f'"{pin}"')
        with open(self.dir / f"node{i}.log", "w") as log:
            self.nodes[i] = spawn(*wrapper, self.binary, *words, stderr=log)

    def pin(self) -> str | None:
        """What an operator would answer who is asked for the committee, if the producers have changed."""
        files = [self.home(i) / "committee" for i in self.nodes if self.gives_pins and self.alive(i)]
        return next((it.read_text().strip() for it in files if it.exists()), None)

    def stopped(self, i: int) -> list[object]:
        """The options by which a step of a restart names a node."""
        return ["--home", self.home(i), *(["--marks", self.marks[i]] if i in self.marks else [])]

    def up(self) -> None:
        for i in range(self.count):
            self.start(i)
        for i in range(self.count):
            assert self.ready(i, 60) == "ready", self.log(i)
        if str(self.binary) == os.environ.get("MARROWGATE_FORMAT_4"):
            # That release is ready before it has written the mark that an upgrade asks for.
            until(lambda: self.height() > 0, 10)

    def join(self, seed: int, *settings: str, wrapper: Sequence[str] = ()) -> int:
        """Starts one more follower, whose only seed is that port, and gives its number."""
        i, self.count = self.count, self.count + 1
        options = [f"--setting={it}" for it in (f"api.listen=127.0.0.1:{self.port + 2 * i}", *settings)]
        options += ["--hash", self.json("genesis", "show", self.dir / "genesis.json")["hash"]]
        options += [f"--seeds=127.0.0.1:{seed}"]
        self.json("init", "--home", self.home(i))
        self.json("genesis", "join", self.dir / "genesis.json", "--home", self.home(i), *options)
        self.admit_anyone(i)
        self.start(i, *wrapper)
        return i

    def signal(self, number: int, *nodes: int) -> None:
        for i in nodes:
            self.nodes[i].send_signal(number)

    def kill(self, *nodes: int) -> None:
        self.signal(signal.SIGKILL, *nodes)
        for i in nodes:
            self.nodes[i].wait()

    def stop(self, *nodes: int) -> None:
        """Stops those nodes cleanly, or all."""
        self.signal(signal.SIGTERM, *nodes or self.nodes)
        for i in nodes or self.nodes:
            self.nodes[i].wait(60)

    def upgrade(self) -> None:
        """Stops every node, and starts it again on the binary under test."""
        self.stop()
        self.binary = BINARY
        self.up()
        height = self.height()
        wait_for(lambda: self.height() > height + 1)
        say("upgraded at height", height)

    def restore(self, i: int, *words: object) -> None:
        """Restores a stopped node from the backups among `words`."""
        assert self.run("restore", "--home", self.home(i), *words).returncode == 0

    def forget_missing(self, *nodes: int) -> None:
        """Gives up, on those nodes, the blocks that producer 0 says that nobody has."""
        wait_for(lambda: self.get("/v1/holdings").get("missing"), 60, "a report of missing blocks")
        for first, last in self.get("/v1/holdings")["missing"]:
            for i in nodes:
                self.json("history", "forget", "--home", self.home(i), "--from", first, "--to", last)

    def alive(self, i: int) -> bool:
        return self.nodes[i].poll() is None

    def runs(self, i: int) -> bool:
        """The same for a node that may never have been started."""
        return i in self.nodes and self.alive(i)

    def ready(self, i: int, seconds: float = 30) -> str:
        """Waits for "ready", and otherwise says what the node is."""
        is_ready = until(lambda: not self.alive(i) or self.get("/v1/status", i).get("ready"), seconds)
        return "ready" if is_ready and self.alive(i) else self.state(i)

    def whole(self, i: int, seconds: float = 60) -> bool:
        """Waits for the documented gate: voting (or, for a follower, ready), and no segment lacking."""

        def gate() -> bool:
            it = self.metrics(i)
            return (
                it.get("voting" if i < self.producers else "ready") == 1 and it.get("lacking_segments") == 0
            )

        return until(lambda: not self.alive(i) or gate(), seconds) and self.alive(i)

    def reach(self, height: int, i: int = 0, seconds: float = 120) -> bool:
        return until(lambda: self.height(i) >= height, seconds)

    def state(self, i: int) -> str:
        if not self.alive(i):
            return f"exit {self.nodes[i].poll()}"
        it = self.get("/v1/status", i)
        return it.get("error") or f"{'ready' if it.get('ready') else 'not ready'} at {it.get('final_height')}"

    def states(self) -> list[str]:
        return [self.state(i) for i in range(self.count)]

    def megabytes(self, i: int = 0) -> int:
        with suppress(OSError):
            if found := re.search(r"VmRSS:\s+(\d+)", Path(f"/proc/{self.nodes[i].pid}/status").read_text()):
                return int(found[1]) >> 10
        return 0

    def disk_megabytes(self, i: int = 0) -> int:
        return int(capture(r"(?m)^(\d+)", subprocess.getoutput(f"du -sm {self.home(i)}")))

    def whole_log(self, i: int) -> str:
        return (self.dir / f"node{i}.log").read_text()

    def log(self, i: int, lines: int = 1) -> str:
        return "".join(f"\n{'':10}> {line[28:260]}" for line in self.whole_log(i).splitlines()[-lines:])

    def files(self, i: int, pattern: str) -> list[Path]:
        while True:
            # A running node may remove a folder while it is listed.
            with suppress(FileNotFoundError):
                return sorted((self.home(i) / "data").rglob(pattern))

    def get(self, path: str, i: int = 0) -> Any:
        return http(self.api(i) + path)[1]

    def height(self, i: int = 0) -> int:
        return int(self.get("/v1/status", i).get("final_height", -1))

    def block(self, height: int, i: int = 0) -> tuple[int, Any]:
        return http(f"{self.api(i)}/v1/blocks/{height}", timeout=15)

    def balance(self, address: str) -> int:
        path = f"{self.api(0)}/v1/accounts/{address}"
        return int(until(lambda: http(path)[1].get("balance"), 20))

    def metrics(self, i: int = 0) -> dict[str, float]:
        text = self.get("/metrics", i)
        pairs = re.findall(r"(?m)^marrowgate_(.*) (\S+)$", text) if isinstance(text, str) else []
        return {metric: float(value) for metric, value in pairs}

    def status(self, id: str) -> Any:
        return self.get(f"/v1/transactions/{id}").get("status")

    def ended(self, id: str, seconds: float = 120) -> Any:
        """The transaction, once its end is final, or as it is when the time is up."""
        path = f"/v1/transactions/{id}"
        until(lambda: not self.alive(0) or self.get(path).get("final"), seconds)
        return self.get(path)

    def command(
        self, *words: object, api: str = "", key: Path | None = None, as_typed: bool = False
    ) -> list[str]:
        """A file gets the counts that `words` lack, unless they are to stay `as_typed`."""
        if not as_typed:
            words += missing_counts(self.binary, self.api(0), list(map(str, words)))
            is_check = "--genesis" in words and ("audit" in words or "balance" in words)
            if is_check and "--committee" not in words and (pin := self.pin()):
                words += ("--committee", pin)
        return list(map(str, [self.binary, "--api", api or self.api(0), "--key", key or self.key, *words]))

    def attempt(self, *words: object, **options: Any) -> Done:
        command = self.command(*words, **options)
        return subprocess.run(command, capture_output=True, text=True, stdin=subprocess.DEVNULL)

    def run(self, *words: object, **options: Any) -> Done:
        """Runs a command, and shows it and what it said."""
        began, done = time.time(), self.attempt(*words, **options)
        said = (done.stderr + done.stdout).splitlines()
        lines = [f"\n{'':12}{it[:400]}" for it in said if not re.match("(sending|id|contract|refund) ", it)]
        shown = [str(it)[:90] for it in words]
        say("$", *shown, f" [exit {done.returncode}, {time.time() - began:.1f} s]", *lines[:20])
        return done

    def json(self, *words: object, **options: Any) -> Any:
        """Runs a command that is part of the set-up."""
        done = self.attempt("--json", *words, **options)
        if done.returncode != 0:
            broken(f"{words[:3]}: {done.stderr}{done.stdout}")
        return json.loads(done.stdout)

    def store(self, i: int, *words: object) -> str:
        """Sends through a node that is cut off, which stores the transaction and does not acknowledge it."""
        done = self.attempt(*words, "--wait", "none", "--timeout", "2s", api=self.api(i))
        id = capture(r"sending transaction ([0-9a-f]{64})", done.stderr)
        if done.returncode == 0 or "no second node" not in done.stderr:
            broken(f"{words[:3]} was not merely stored: {done.stderr}{done.stdout}")
        return id

    def begin(self, state: str, *words: object, **options: Any) -> str:
        """Sends a call, and waits until a block has it in that state. That block may not be final yet."""
        sent = json.dumps(self.json(*words, "--wait", "none", **options))
        id = capture(r'"(?:transaction|id)": "([0-9a-f]{64})"', sent)
        wait_for(lambda: self.status(id) == state, 20, f"{words[:3]} being {state}")
        return id

    def user(self, coins: int = 1000) -> tuple[Path, str]:
        file = self.dir / f"{random.getrandbits(64):x}.json"
        address = self.json("key", "new", file)["address"]
        self.json("transfer", address, coins)
        return file, address

    def payee(self, name: str) -> str:
        """An address with one base unit. A node that is not current takes no payment to an empty one."""
        self.json("transfer", someone(name), "0.000001")
        return someone(name)

    def address(self) -> str:
        """That of the rich key, which commands use by default."""
        return str(self.json("key", "show", self.key)["address"])

    def officer(self, coins: int = 1000) -> tuple[Path, str]:
        """A user whose key has signed, so that a board may need it."""
        key, address = self.user(coins)
        self.json("transfer", self.address(), 0, key=key)
        return key, address

    def treasury(self, file: Path, *options: object) -> dict[str, str]:
        """A new treasury that holds 1,000 coins."""
        made: dict[str, str] = self.json("treasury", "create", file, *options)
        self.json("transfer", made["treasury"], 1000)
        return made

    def board(self, treasury: str, count: int, threshold: int) -> list[tuple[Path, str]]:
        """Hands a new treasury to that many new officers, and gives their keys and addresses."""
        officers = [self.officer() for _ in range(count)]
        self.json("treasury", "officers", treasury, *(it[1] for it in officers), "--threshold", threshold)
        return officers

    def basis(self, contract: str) -> Any:
        """The reply of a treasury's view `basis`: its `result`, and the bytes of that in `output`."""
        return self.json("contract", "view", contract, "basis")

    def deploy(self, code: bytes) -> str:
        (WORK / "module.wasm").write_bytes(code)
        return str(self.json("contract", "deploy", WORK / "module.wasm")["contract"])


def ballot(treasury: str, verb: str, id: str, *more: object) -> tuple[object, ...]:
    """The words of a `treasury ballot` command."""
    return ("treasury", "ballot", verb, treasury, "--id", id, *more)
