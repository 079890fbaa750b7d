"""Reads the folders that record.py wrote."""

import bisect
import collections
import json
import math
import re
from collections.abc import Iterable
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path
from typing import Any

STAGES_LINE = re.compile(r"round=(\d+) stages_ms=(\[.*\])")
CONFIRMED_LINE = re.compile(r"confirmed height=(\d+) round=(\d+)")
FINAL_LINE = re.compile(r"DEBUG final height=(\d+)")


def rank(values: Iterable[float], percent: float) -> float:
    """The least of `values` that `percent` of them do not exceed."""
    ordered = sorted(values)
    return ordered[math.ceil(len(ordered) * percent / 100) - 1] if ordered else math.nan


def settled(stages_ms: list[int]) -> list[int]:
    """A producer that is a round behind sees no end of its execution and casts no later vote, so
    the node counts that time towards a sync. It was spent on this block and on earlier ones."""
    proposal, batches, execution, _, prepare, confirm, *_ = stages_ms
    if execution == prepare == confirm == 0:
        return [proposal, batches, sum(stages_ms[2:]), 0, 0, 0, 0, 0]
    return stages_ms


@dataclass
class Phase:
    name: str
    from_s: float
    to_s: float

    def holds(self, at_s: float) -> bool:
        return self.from_s <= at_s < self.to_s


class Machine:
    def __init__(self, folder: Path) -> None:
        self.name = folder.name
        self.facts: dict[str, Any] = json.loads((folder / "machine.json").read_text())
        self.output = (folder / "output").read_text()
        self.samples = [json.loads(it) for it in whole_lines(folder / "samples")]
        for before, sample in pairwise(self.samples):
            sample["grown"]["wall_ms"] = 1000 * (sample["at_s"] - before["at_s"])
        lines = (it.partition(" ") for it in whole_lines(folder / "log"))
        self.log = [(float(at_s), text) for at_s, _, text in lines]
        # For each round, when it was committed here and how long each stage took.
        self.rounds: dict[int, tuple[float, list[int]]] = {}
        # For each height, its round and when it was confirmed here.
        self.confirmed: dict[int, tuple[int, float]] = {}
        self.finals: list[tuple[int, float]] = []
        for at_s, text in self.log:
            if found := STAGES_LINE.search(text):
                self.rounds[int(found[1])] = at_s, settled(json.loads(found[2]))
            elif found := CONFIRMED_LINE.search(text):
                self.confirmed[int(found[1])] = int(found[2]), at_s
            elif (found := FINAL_LINE.search(text)) and [(int(found[1]), 0.0)] > self.finals[-1:]:
                self.finals.append((int(found[1]), at_s))

    def final_at_s(self, height: int) -> float:
        place = bisect.bisect_left(self.finals, (height, 0))
        return self.finals[place][1] if place < len(self.finals) else math.inf

    def during(self, phase: Phase) -> list[Any]:
        return [it for it in self.samples[1:] if phase.holds(it["at_s"])]

    def grown(self, phase: Phase) -> dict[str, float]:
        total: dict[str, float] = collections.defaultdict(float)
        for sample in self.during(phase):
            for name, growth in sample["grown"].items():
                total[name] += growth
        return total


def whole_lines(path: Path) -> list[str]:
    """A copy that was taken during the run may end within a line."""
    return path.read_text().split("\n")[:-1]


@dataclass
class Block:
    height: int
    slot_s: float
    # From the slot's start until each producer had it final, in the order of the producers.
    final_ms: list[float]
    # The stages of the producers who timed it. One that fetched it later has none.
    stages_ms: dict[str, list[int]]


class Run:
    def __init__(self, folder: Path) -> None:
        def machines(pattern: str) -> list[Machine]:
            folders = sorted(folder.glob(pattern), key=lambda it: (len(it.name), it.name))
            return [Machine(it) for it in folders]

        self.loads, nodes = machines("load*"), machines("node*")
        self.start_s = self.said("The load begins")[0]
        self.end_s = (self.said("The load is over") or [self.loads[0].samples[-1]["at_s"]])[0]
        self.whole = Phase("the whole load", self.start_s, self.end_s)
        self.producers = [it for it in nodes if any(at_s < self.start_s for at_s, _ in it.rounds.values())]
        self.blocks = [it for it in self.find_blocks() if self.whole.holds(it.slot_s)]

    def said(self, words: str) -> list[float]:
        return [at_s for at_s, text in self.loads[0].log if words in text]

    def find_blocks(self) -> Iterable[Block]:
        for height in sorted({height for it in self.producers for height in it.confirmed}):
            seen = sorted(it.confirmed[height] for it in self.producers if height in it.confirmed)
            number = seen[-1][0]
            timed = {it.name: it.rounds[number] for it in self.producers if number in it.rounds}
            # Nobody times a block that is final only through a later one. Its confirmation stands in.
            starts_s = [at_s - sum(ms) / 1000 for at_s, ms in timed.values()]
            slot_s = rank(starts_s, 50) if timed else min(at_s for _, at_s in seen)
            final_ms = [1000 * (it.final_at_s(height) - slot_s) for it in self.producers]
            yield Block(height, slot_s, final_ms, {name: it[1] for name, it in timed.items()})
