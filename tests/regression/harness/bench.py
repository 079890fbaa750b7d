"""The bench beside a case's own network, and a monitor that times the nodes meanwhile."""

import json
import subprocess
import threading
import time
from collections import defaultdict
from collections.abc import Sequence
from typing import Any

from harness.case import WORK, broken, spawn
from harness.loopback import http
from harness.net import Net


class Bench:
    """Runs a scenario through those nodes, or all. It is made once the load has begun."""

    def __init__(self, net: Net, scenario: str, nodes: Sequence[int] = ()) -> None:
        file, self.out = WORK / "scenario.toml", WORK / "report.json"
        file.write_text(f"seed = 1\nnetwork = {{ producers = {net.producers} }}\n{scenario}")
        command = net.command("--json", "bench", file, api=net.api(*nodes))
        with open(self.out, "w") as out:
            self.process = spawn(*command, stdout=out, stderr=subprocess.PIPE, text=True)
        assert self.process.stderr
        self.said = ""
        while "load begins" not in self.said:
            self.said += self.process.stderr.readline() or broken(f"the bench ended: {self.said}")
        self.began = time.time()

    def sleep_until(self, seconds: float) -> None:
        time.sleep(max(0, self.began + seconds - time.time()))

    def report(self) -> Any:
        """Waits for its end. Every answer and balance has then been checked."""
        said = self.process.communicate()[1]
        report = json.loads(self.out.read_text() or "{}")
        if report.get("violations") != 0:
            broken(f"the bench found {report.get('violation_examples')}: {said[-500:]}")
        return report


class Monitor:
    """Asks the nodes in turn for status, health and metrics, each time on a new connection."""

    def __init__(self, net: Net, nodes: Sequence[int]) -> None:
        self.net, self.nodes, self.over = net, list(nodes), threading.Event()
        self.ms: dict[str, list[int]] = defaultdict(list)
        self.thread = threading.Thread(target=self.ask, daemon=True)
        self.thread.start()

    def ask(self) -> None:
        while not self.over.wait(0.2):
            node = self.nodes[len(self.ms["/metrics"]) % len(self.nodes)]
            for path in ("/v1/status", "/v1/health", "/metrics"):
                began = time.time()
                status, _ = http(self.net.api(node) + path, timeout=10)
                took = round(1000 * (time.time() - began)) if status in (200, 503) else 10_000
                self.ms[path].append(took)

    def end(self) -> dict[str, tuple[int, int]]:
        """The p99 and the longest of each route's answers, in ms."""
        self.over.set()
        self.thread.join()
        return {path: (sorted(ms)[len(ms) * 99 // 100], max(ms)) for path, ms in self.ms.items()}
