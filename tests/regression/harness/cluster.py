"""A network whose nodes each have a network namespace, so that any link can be cut in either direction."""

import os
from collections.abc import Iterable, Sequence
from pathlib import Path

from harness.case import sh, spawn, wait_for
from harness.faults import require_namespaces
from harness.net import Net


class Cluster(Net):
    """Node i is 10.7.0.(10 + i). Clients are at 10.7.0.1, which no cut touches."""

    def make_homes(self, terms: list[str], settings: Sequence[str]) -> None:
        require_namespaces()
        self.port = 7400
        self.holders: list[int] = []
        super().make_homes(terms, settings)
        sh("sh", "-c", "ip link add br0 type bridge && ip addr add 10.7.0.1/24 dev br0 && ip link set br0 up")
        for i in range(self.count):
            self.add_host(i)

    def add_host(self, i: int) -> None:
        self.holders.append(holder := spawn("unshare", "-n", "sleep", "7200").pid)
        wait_for(lambda: os.readlink(f"/proc/{holder}/ns/net") != os.readlink("/proc/self/ns/net"))
        sh("ip", "link", "add", "name", f"v{i}x", "type", "veth", "peer", "name", "eth0", "netns", holder)
        sh("ip", "link", "set", f"v{i}x", "master", "br0", "up")
        steps = f"ip link set lo up && ip addr add {self.host(i)}/24 dev eth0 && ip link set eth0 up"
        sh(*self.inside(i), "sh", "-c", steps)

    def inside(self, i: int) -> list[object]:
        return ["nsenter", "-t", self.holders[i], "-n"]

    def host(self, i: int) -> str:
        return f"10.7.0.{10 + i}"

    def api(self, *nodes: int) -> str:
        return ",".join(f"http://{self.host(i)}:{self.port}" for i in nodes or range(self.count))

    def start(self, i: int, *wrapper: object, trust_disk: bool = False, home: Path | None = None) -> None:
        super().start(i, *self.inside(i), *wrapper, trust_disk=trust_disk, home=home)

    def cut(self, pairs: Iterable[tuple[int, int]]) -> None:
        """From now on exactly these (from, to) pairs pass no packet."""
        pairs = list(pairs)
        for to in range(self.count):
            drops = "".join(f"ip saddr {self.host(a)} drop\n" for a, b in pairs if b == to)
            rules = f"table ip t {{\nchain i {{\ntype filter hook input priority 0\n{drops}}}\n}}\n"
            sh(*self.inside(to), "nft", "-f", "-", stdin=f"flush ruleset\n{rules}")

    def isolate(self, node: int) -> None:
        self.cut(pair for it in range(self.count) if it != node for pair in ((node, it), (it, node)))
