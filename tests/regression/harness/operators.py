"""A network of separate operators, set up with `init`, `genesis assemble` and `genesis join`."""

import json
import subprocess
from collections.abc import Callable, Sequence
from typing import Any

from harness.addresses import someone
from harness.case import BINARY, ROOT, WORK, first_release, say, spawn, wait_for
from harness.loopback import free_ports, http
from harness.net import Net


class Operators(Net):
    """With `name` the genesis calls every producer that, as the releases allowed."""

    def __init__(
        self,
        producers: int = 4,
        followers: int = 0,
        block_time: str = "200ms",
        name: str | None = None,
        **options: Any,
    ) -> None:
        self.common_name = name
        super().__init__(producers, followers, block_time, **options)

    def make_homes(self, terms: list[str], settings: Sequence[str]) -> None:
        self.dir.mkdir()
        self.genesis = self.dir / "genesis.json"
        self.owner = self.json("key", "new", self.key)["address"]
        fee_account = self.json("key", "new", self.dir / "steward.json")["address"]
        for i in range(self.count):
            self.json("init", "--home", self.home(i), f"--advertise=127.0.0.1:{self.port + 2 * i + 1}")
        terms = [*terms, "--name=coop", f"--fee-account={fee_account}", f"--fund={self.owner}=1000000000000"]
        cards = [self.home(i) / "card.json" for i in range(self.producers)]
        self.made = self.json("genesis", "assemble", *terms, "--out", self.genesis, *cards)
        if self.common_name:
            genesis = json.loads(self.genesis.read_text())
            for producer in genesis["producers"]:
                producer["name"] = self.common_name
            self.genesis.write_text(json.dumps(genesis))
            self.made["hash"] = self.json("genesis", "show", self.genesis)["hash"]
        for i in range(self.count):
            self.join_home(i, settings)

    def join_words(self, i: int, settings: Sequence[str] = ()) -> list[object]:
        lines = (f"api.listen=127.0.0.1:{self.port + 2 * i}", "process.threads=1", *settings)
        options = [f"--setting={it}" for it in lines]
        options += ["--hash", self.made["hash"], "--seeds", ",".join(self.made["seeds"])]
        return ["genesis", "join", self.genesis, "--home", self.home(i), *options]

    def join_home(self, i: int, settings: Sequence[str] = ()) -> None:
        self.json(*self.join_words(i, settings))
        self.admit_anyone(i)

    def prometheus(self) -> Callable[[], list[str]]:
        """Starts Prometheus as the manual says, and gives a function that lists the firing alerts."""
        port, file = free_ports(1), WORK / "prometheus.yml"
        targets = {
            "targets": [self.api(i)[7:] for i in range(self.producers)],
            "labels": {"role": "producer"},
        }
        config = {
            "global": {"scrape_interval": "15s", "evaluation_interval": "15s"},
            "rule_files": [str(ROOT / "deploy/alerts.yml")],
            "scrape_configs": [{"job_name": "marrowgate", "static_configs": [targets]}],
        }
        file.write_text(json.dumps(config))
        options = [f"--storage.tsdb.path={WORK}/series", f"--web.listen-address=127.0.0.1:{port}"]
        spawn("prometheus", f"--config.file={file}", *options, stderr=subprocess.DEVNULL)

        def ask(path: str, field: str) -> Any:
            status, reply = http(f"http://127.0.0.1:{port}/api/v1/{path}")
            return reply["data"][field] if status == 200 else []

        wait_for(lambda: len(ask("query?query=marrowgate_voting", "result")) == self.producers)
        return lambda: sorted(
            {it["labels"]["alertname"] for it in ask("alerts", "alerts") if it["state"] == "firing"}
        )


class PrunedOldNet(Operators):
    """A stopped chain of release 0.1.0. Its producer has deleted the block of `paid`; followers keep all."""

    def __init__(self, followers: int) -> None:
        super().__init__(1, followers, "30ms", binary=first_release(), start=False)
        self.set(0, "keep_blocks", 100)
        self.up()
        self.paid = self.json("transfer", someone("payee"), 5)
        assert self.reach(self.paid["height"] + 700)
        say("under 0.1.0 the nodes answer for the transfer's block with", self.answers())
        self.stop()
        self.binary = BINARY

    def answers(self) -> list[int]:
        return [self.block(self.paid["height"], i)[0] for i in range(self.count)]
