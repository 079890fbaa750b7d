#!/usr/bin/env python3
"""Prints, in Markdown, where the time of a recorded run went.

FOLDER holds what record.py wrote: `node0`, `node1`, ... and `load1`, `load2`, ...
"""

import argparse
import collections
import json
import math
from collections.abc import Iterable, Sequence
from itertools import accumulate
from pathlib import Path
from statistics import fmean

from recording import Machine, Phase, Run, rank

Row = Sequence[object]

# As in crates/replica/src/stages.rs, each with what a producer does in it.
STAGES = {
    "proposal": "waiting for the leader",
    "batches": "waiting for batches",
    "execution": "executing",
    "vote sync": "on disk",
    "prepare": "waiting for votes",
    "confirm": "waiting for votes",
    "finalize": "waiting for votes",
    "commit": "on disk",
}
# The node's threads that only move bytes and requests.
SENDING = ["vote-lane", "bulk-lanes", "handshakes", "api", "api-upkeep"]
# What the bench says when a phase begins.
PHASES = {"begins to pay": "the payout", "the payout lands": "after the landing"}
MARKS = [50, 90, 100]


def show(title: str, header: Row, rows: Iterable[Row]) -> None:
    def cell(value: object) -> str:
        return f"{value:,.0f}" if isinstance(value, (int, float)) else str(value)

    print(f"\n{title}\n")
    for row in [header, ["---"] * len(header), *rows]:
        print("|", " | ".join(map(cell, row)), "|")


def joined(values: Iterable[float]) -> str:
    return "; ".join("never" if it == math.inf else f"{it:,.0f}" for it in values)


def share(machine: Machine, grown: dict[str, float], ms: float) -> float:
    return float(100 * ms / (grown["wall_ms"] * machine.facts["cores"]))


def busy_ms(machine: Machine, grown: dict[str, float]) -> float:
    unused = grown["cpu.idle"] + grown["cpu.iowait"]
    return float(grown["wall_ms"] * machine.facts["cores"] - unused)


def senders(run: Run) -> None:
    reports = [(it, json.loads(it.output)) for it in run.loads if it.output]
    fields = {
        "Transactions": "transactions",
        "p50": "p50_ms",
        "p99": "p99_ms",
        "Worst 10 s": "worst_window_p99_ms",
        "Longest": "max_ms",
        "Violations": "violations",
    }

    def strain(load: Machine) -> str:
        use = use_of(load, run.whole)
        withheld = use["withheld by the host"]
        return joined([100 - use["idle"] - use["idle for the disk"] - withheld, withheld])

    show(
        "Senders' waits, in ms:",
        ["Site", *fields, "Load machine, %: busy; withheld"],
        ([it.facts["site"], *map(report.get, fields.values()), strain(it)] for it, report in reports),
    )
    show(
        "Their stages, in ms: the mean; the mean of the slowest 1%.",
        ["Site", *(stage["stage"] for _, report in reports[:1] for stage in report["stages"])],
        (
            [load.facts["site"]] + [joined([it["mean_ms"], it["slowest_mean_ms"]]) for it in report["stages"]]
            for load, report in reports
        ),
    )


def stages(run: Run) -> None:
    ends = [[list(accumulate(it)) for it in block.stages_ms.values()] for block in run.blocks]

    def row(place: int, name: str) -> Row:
        marks = [[rank((it[place] for it in block), m) for block in ends if block] for m in MARKS]
        return [name, *(rank(it, 50) for it in marks), joined(rank(it, 99) for it in marks)]

    show(
        "When the producers that timed a block had ended each stage, in ms from the slot's start:",
        ["Stage", "Half, in the median block", "90%", "The last", "The same, in the slowest 1%"],
        (row(place, name) for place, name in enumerate(STAGES)),
    )


def finality(run: Run, phases: list[Phase]) -> None:
    def row(phase: Phase) -> Row:
        blocks = [it for it in run.blocks if phase.holds(it.slot_s)]
        marks = [[rank(it.final_ms, mark) for it in blocks] for mark in MARKS]
        times = [joined(rank(it, percent) for it in marks) for percent in [50, 100]]
        return [phase.name, phase.to_s - phase.from_s, len(blocks), *times]

    show(
        "When half; 90%; all of the producers had a block final, in ms from the slot's start:",
        ["Phase", "Seconds", "Blocks", "The median block", "The worst"],
        map(row, phases),
    )


def until_most_have_it(run: Run, phases: list[Phase]) -> None:
    uses = [*dict.fromkeys(STAGES.values()), "done"]

    def row(phase: Phase) -> Row:
        spent = dict.fromkeys(uses, 0.0)
        for block in run.blocks:
            if phase.holds(block.slot_s):
                most_ms = rank(map(sum, block.stages_ms.values()), 90)
                for stages_ms in block.stages_ms.values():
                    left_ms = most_ms
                    for use, ms in zip(STAGES.values(), stages_ms, strict=True):
                        spent[use] += min(ms, left_ms)
                        left_ms -= min(ms, left_ms)
                    spent["done"] += left_ms
        total_ms = sum(spent.values())
        return [phase.name, *(100 * it / total_ms if total_ms else "" for it in spent.values())]

    show(
        "What a block was doing at the producers that timed it, until 90% of them had it, in %:",
        ["Phase", *uses],
        map(row, phases),
    )


def use_of(machine: Machine, phase: Phase) -> dict[str, float]:
    grown = machine.grown(phase)
    if not (seconds := grown["wall_ms"] / 1000):
        return {}
    node_ms = sum(ms for name, ms in grown.items() if name.startswith("run."))
    sending_ms = sum(grown[f"run.{name}"] for name in SENDING)
    others_ms = busy_ms(machine, grown) - grown["cpu.steal"] - node_ms - grown["recorder.ms"]
    cores_ms = {
        "computing": node_ms - sending_ms,
        "sending: the node": sending_ms,
        "the kernel and other programs": others_ms,
        "withheld by the host": grown["cpu.steal"],
        "idle for the disk": grown["cpu.iowait"],
        "idle": grown["cpu.idle"],
    }
    return {name: share(machine, grown, ms) for name, ms in cores_ms.items()} | {
        "Mbit/s in": grown["net.rx_bytes"] * 8e-6 / seconds,
        "Mbit/s out": grown["net.tx_bytes"] * 8e-6 / seconds,
        "disk operations/s": (grown["disk.reads"] + grown["disk.writes"]) / seconds,
        "disk MiB/s": (grown["disk.read_kib"] + grown["disk.written_kib"]) / 1024 / seconds,
    }


def executor_of(machine: Machine, phase: Phase) -> dict[str, float]:
    grown = machine.grown(phase)
    if not (slots := grown["wall_ms"] / 2000):
        return {}
    jobs = [1000 * grown[f"job_seconds_sum{{job={it}}}"] for it in ["begin", "part", "execute"]]
    figures = [*jobs, grown["run.execute"], grown["queued.execute"]]
    names = ["long work", "in parts", "after the proposal", "its two threads on a core", "queued for one"]
    return {name: ms / slots for name, ms in zip(names, figures, strict=True)}


def machines(run: Run, phases: list[Phase]) -> None:
    for title, figures_of in [
        ("The producers' machines, in % of their cores", use_of),
        ("Running blocks, in ms of every 2 s", executor_of),
    ]:
        names = list(figures_of(run.producers[0], run.whole))
        rows = []
        for phase in phases:
            each = [figures for it in run.producers if (figures := figures_of(it, phase))]
            columns = ([it[name] for it in each] for name in names)
            rows.append([phase.name, *(joined([fmean(it), max(it)]) for it in columns)])
        show(f"{title}: the mean; the most.", ["Phase", *names], rows)


def last_ones(run: Run, count: int) -> None:
    lasts = collections.Counter(it.final_ms.index(max(it.final_ms)) for it in run.blocks)
    causes: collections.Counter[str] = collections.Counter()
    for block in run.blocks:
        last = run.producers[block.final_ms.index(max(block.final_ms))]
        if own := block.stages_ms.get(last.name):
            usual = [rank(it, 50) for it in zip(*block.stages_ms.values(), strict=True)]
            causes[max(zip((a - b for a, b in zip(own, usual, strict=True)), STAGES, strict=False))[1]] += 1
        else:
            causes["down or catching up"] += 1
    show(
        "The stage in which a block's last producer lost most against the median one:",
        ["", *(name for name, _ in causes.most_common())],
        [["Blocks", *(blocks for _, blocks in causes.most_common())]],
    )

    def figures(producer: Machine) -> list[float]:
        use, executor = use_of(producer, run.whole), executor_of(producer, run.whole)
        return [
            producer.facts["loop_ms"],
            use["withheld by the host"],
            use["idle"],
            executor["its two threads on a core"],
            executor["queued for one"],
        ]

    rows: list[Row] = [
        [it.name, it.facts["site"], blocks, *figures(it)]
        for place, blocks in lasts.most_common(count)
        for it in [run.producers[place]]
    ]
    medians = (rank(it, 50) for it in zip(*map(figures, run.producers), strict=True))
    show(
        "The producers that were last most often:",
        [
            "Producer",
            "Site",
            "Blocks",
            "A fixed loop, ms",
            "Withheld, %",
            "Idle, %",
            "Running blocks, ms of 2 s: on a core",
            "queued for one",
        ],
        [*rows, ["the median", "", "", *medians]],
    )


def find_phases(run: Run, given: list[str]) -> list[Phase]:
    cuts = [(at_s, name) for words, name in PHASES.items() for at_s in run.said(words)]
    if given:
        cuts = [(run.start_s + float(s), name) for s, _, name in (it.partition("=") for it in given)]
    starts = dict(sorted(cuts))
    starts = {run.start_s: "before the payout"} | starts
    ends = [*list(starts)[1:], run.end_s]
    return [Phase(name, at_s, end_s) for (at_s, name), end_s in zip(starts.items(), ends, strict=True)]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument(
        "phases",
        nargs="*",
        metavar="SECONDS=NAME",
        help="when each phase begins, if not with the payout and its landing",
    )
    arguments = parser.parse_args()
    run = Run(arguments.folder)
    phases = [*find_phases(run, arguments.phases), run.whole]
    facts = [it.facts for it in run.producers]
    kinds = collections.Counter(
        f"{it['cores']} cores, IFMA {it['ifma']}, {it['congestion']}, MTU {it['mtu']}" for it in facts
    )
    print(*(f"{count} producers: {kind}." for kind, count in kinds.items()))
    senders(run)
    stages(run)
    finality(run, phases)
    until_most_have_it(run, phases)
    machines(run, phases)
    last_ones(run, 5)


if __name__ == "__main__":
    main()
