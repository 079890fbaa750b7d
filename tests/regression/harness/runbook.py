"""A restart of the chain, by the steps of docs/tasks/recovery.md."""

import json
import time
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from harness.case import broken, say, until
from harness.net import Done, Net

OTHER_TIMELINE = "is on another timeline"


def gather(net: Net, producers: Iterable[int], followers: Iterable[int] = (), seconds: float = 45) -> bool:
    """Starts those that do not run, and says whether the producers come to have all that any of them has."""
    producers = list(producers)
    nodes = [*producers, *followers]
    for i in nodes:
        if not net.runs(i):
            net.start(i, *net.wrappers.get(i, ()))

    def agree() -> bool:
        heights = {i: net.height(i) for i in nodes}
        return -1 not in heights.values() and min(heights[i] for i in producers) == max(heights.values())

    agreed = until(lambda: agree() or not all(map(net.alive, nodes)), seconds, 0.2) and agree()
    if not agreed:
        say("the heights do not agree:", {i: net.state(i) for i in nodes}, net.log(nodes[0], 3))
    return agreed


def card(net: Net, i: int) -> Path:
    """The card of a stopped node."""
    file = net.dir / f"{i}-{time.monotonic_ns()}.card"
    net.json("chain", "restart", "card", *net.stopped(i), "--out", file)
    return file


def try_assemble(net: Net, cards: Iterable[Path], *options: object, without: Iterable[int] = ()) -> Done:
    """Keeps the restart under its hash, where `join` finds it. A refusal is in `stdout`."""
    out, gone = net.dir / "restart", [f"--without=node{i}" for i in without]
    words = ("chain", "restart", "assemble", "--home", net.home(0), "--out", out, *gone, *options, *cards)
    done = net.attempt("--json", *words)
    if done.returncode == 0:
        out.rename(net.dir / json.loads(done.stdout)["hash"])
    else:
        done.stdout += done.stderr
    return done


def assemble(net: Net, cards: Iterable[Path], *options: object, without: Iterable[int] = ()) -> Any:
    done = try_assemble(net, cards, *options, without=without)
    made = broken(f"assemble: {done.stdout}") if done.returncode else json.loads(done.stdout)
    say("the restart", made["hash"], "goes on from block", made["height"], "| lossless:", made["lossless"])
    return made


def join(net: Net, i: int, hash: str) -> Any:
    """Stops a node if it runs, and takes it to that timeline."""
    if net.runs(i):
        net.stop(i)
    return net.json("chain", "restart", "join", *net.stopped(i), "--hash", hash, net.dir / hash)


def restart(
    net: Net,
    producers: Iterable[int],
    *options: object,
    followers: Iterable[int] = (),
    without: Iterable[int] = (),
) -> Any:
    """All steps after the restore, accepting the loss of what none of these nodes has. Gives the restart."""
    producers = list(producers)
    nodes = [*producers, *followers]
    gather(net, producers, nodes[len(producers) :])
    net.stop(*producers)
    made = assemble(net, [card(net, i) for i in producers], "--may-lose-blocks", *options, without=without)
    for i in nodes:
        join(net, i, made["hash"])
    for i in nodes:
        net.start(i, *net.wrappers.get(i, ()))
    return made


def follow(net: Net, i: int, producer: int = 0) -> None:
    """Has a node join the timeline of a running `producer`, which a lone one begins by --trust-disk."""
    # It stays on its old timeline while it listens to its followers.
    if "--trust-disk" in str(net.nodes[producer].args):
        until(lambda: not net.alive(producer) or net.metrics(producer).get("voting"), 60)
    hash = until(lambda: net.get("/v1/status", producer).get("timeline"), 60)
    if hash != "first":
        (net.dir / hash).write_bytes((net.home(producer) / "timeline").read_bytes())
        join(net, i, hash)
    if not net.runs(i):
        net.start(i, *net.wrappers.get(i, ()))


def meet(net: Net, stray: int, seconds: float = 15) -> None:
    """Starts a node of another timeline, and waits until it has said that it has met this one."""
    net.start(stray)
    if not until(lambda: OTHER_TIMELINE in net.whole_log(stray) or not net.alive(stray), seconds):
        broken(f"node {stray} has met no other timeline{net.log(stray, 3)}")
