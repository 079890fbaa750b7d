"""Wrong clocks, slow disks and firewalls, each confined to the case's own processes or namespaces."""

import os
from pathlib import Path

from harness.case import WORK, broken, sh, spawn
from harness.net import Net


def require_namespaces() -> None:
    """Stops a case that would change the machine's own network or mounts."""
    if "REGRESSION_NAMESPACES" not in os.environ:
        broken("this case must be started by the runner, in namespaces of its own")


def set_clock(i: int, seconds: float) -> None:
    (WORK / "next").write_text(f"{seconds:+}\n")
    (WORK / "next").rename(WORK / f"clock{i}")


def with_clock(i: int) -> list[str]:
    """A wrapper under which the wall clock is what `set_clock` says for i."""
    library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
    if not (WORK / f"clock{i}").exists():
        set_clock(i, 0)
    fake = (
        f"TIMESTAMP_FILE={WORK}/clock{i}",
        "CACHE_DURATION=1",
        "DONT_FAKE_MONOTONIC=1",
        "FORCE_MONOTONIC_FIX=0",
    )
    return ["env", f"LD_PRELOAD={library}", *(f"FAKETIME_{it}" for it in fake)]


def delay_syncs(net: Net, i: int, seconds: float, at: str = "enter") -> None:
    """Makes each sync of a node's disk take this long."""
    delay = f"inject=fsync,fdatasync:delay_{at}={int(seconds * 1e6)}"
    spawn(
        "strace", "-qqf", "-o", os.devnull, "-e", "trace=fsync,fdatasync", "-e", delay, "-p", net.nodes[i].pid
    )


def as_group(i: int) -> list[str]:
    """A wrapper by which a firewall's rule knows node i's connections."""
    return ["setpriv", f"--regid={40_000 + i}", "--clear-groups"]


def firewall(rules: str) -> None:
    """Replaces the namespace's rules."""
    require_namespaces()
    sh("nft", "-f", "-", stdin=f"flush ruleset\n{rules}\n")


def nft(rules: list[str]) -> None:
    """Replaces the namespace's rules with these, for outgoing packets."""
    firewall("table inet t { chain out { type filter hook output priority 0;\n" + "\n".join(rules) + "\n}\n}")
