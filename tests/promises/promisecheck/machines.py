"""What stands for each node's own machine: a disk whose power can be cut, and a firewall.

Both need root, and exist only in the network and mount namespaces that `isolate` makes for the run.
"""

import fcntl
import os
import struct
import subprocess
import sys
from pathlib import Path

ISOLATED = "PROMISE_CHECK_NAMESPACES"
SHUTDOWN, NO_LOG_FLUSH = 0x8004587D, 2
FIRST_GROUP = 40_000
"""Node n runs in the group of this number plus n, by which the firewall knows the connections it makes."""


def sh(*words: str | Path, text: str | None = None) -> None:
    subprocess.run(words, input=text, text=True, check=True)


def isolate() -> None:
    """Starts this program again in namespaces of its own, unless it is in them."""
    if ISOLATED not in os.environ:
        os.execvpe("unshare", ["unshare", "--net", "--mount", *sys.orig_argv], {**os.environ, ISOLATED: "1"})
    sh("ip", "link", "set", "lo", "up")


def mount(home: Path) -> None:
    assert ISOLATED in os.environ
    sh("mount", "-o", "loop,discard", home.with_suffix(".img"), home)


def move_to_a_disk(home: Path) -> None:
    image = home.with_suffix(".img")
    sh("truncate", "-s", "8G", image)
    sh("mkfs.ext4", "-q", "-J", "size=16", "-d", home, image)
    mount(home)


def cut_power(home: Path) -> None:
    """Loses all that was not synced. The node must have been killed."""
    (witness := home / "never-synced").write_text("lost")
    folder = os.open(home, os.O_RDONLY)
    fcntl.ioctl(folder, SHUTDOWN, struct.pack("I", NO_LOG_FLUSH))
    os.close(folder)
    sh("umount", home)
    mount(home)
    assert not (witness.exists() and witness.read_text() == "lost"), (
        "the cut kept a write that was not synced"
    )
    witness.unlink(missing_ok=True)


def cut_links(nodes: int, cut: list[tuple[int, int]]) -> None:
    """Drops every packet between each of these nodes and the port beside it, and heals all other links."""
    assert ISOLATED in os.environ
    lines = [
        "flush ruleset",
        "table inet faults {",
        "chain sent { type filter hook output priority 0;",
        *(f"ct state new meta skgid {it} ct mark set {it}" for it in range(FIRST_GROUP, FIRST_GROUP + nodes)),
        "}",
        "chain received { type filter hook input priority 0;",
        *(f"meta l4proto tcp ct mark {FIRST_GROUP + n} ct original proto-dst {port} drop" for n, port in cut),
        "}",
        "}",
    ]
    sh("nft", "-f", "-", text="\n".join(lines) + "\n")
