"""The counts that a file needs, for the cases that are not about them.

They are what the file itself gives, as if the treasurer had counted its rows. So they catch no slip, and
every other check must. A case about a misread states the true counts itself.
"""

import csv
import functools
import re
import subprocess
from pathlib import Path

from harness.case import broken


def totals(members: int, shares: int) -> tuple[object, ...]:
    return ("--members", members, "--total-shares", shares)


@functools.cache
def needs_counts(binary: Path) -> bool:
    return "--leaving" in subprocess.getoutput(f"{binary} treasury import --help")


def plain_rows(path: str) -> list[dict[str, str]]:
    lines = Path(path).read_text().splitlines()
    return list(csv.DictReader(lines, delimiter=";" if ";" in lines[0] else ","))


def totals_of(path: str) -> tuple[object, ...]:
    shares = [row.get("shares") or "" for row in plain_rows(path)]
    if not all(it.isdigit() for it in shares):
        broken(f"{path} is no plain sheet, so the case must state its true totals")
    return totals(len(shares), sum(map(int, shares)))


def missing_counts(binary: Path, api: str, words: list[str]) -> tuple[object, ...]:
    """The options that these words lack. Those that depend on the register come from dry runs."""
    words = [it for it in words if it not in ("--json", "--dry-run")]
    given = {it.split("=")[0] for it in words}

    def dry_run(*counts: object) -> str:
        command = [binary, "--api", api, "--json", *words, *counts, "--dry-run"]
        done = subprocess.run(list(map(str, command)), capture_output=True, text=True)
        return done.stdout + done.stderr

    match words:
        case _ if "--help" in given or words[:1] != ["treasury"] or not needs_counts(binary):
            return ()
        case [_, "ballot", "open", *_] if "--candidates" in given and "--candidate-count" not in given:
            return "--candidate-count", len(plain_rows(words[words.index("--candidates") + 1]))
        case [_, "create", path, *_] if "--members" not in given:
            return totals_of(path)
        case [_, "import", *rest]:
            counts: tuple[object, ...] = ()
            if "--members" not in given and "--changes" in given:
                left = re.search(r"would leave (\d+) members with (\d+)", dry_run(*totals(0, 0)))
                counts = totals(int(left[1]), int(left[2])) if left else totals(0, 0)
            elif "--members" not in given:
                counts = totals_of(next(it for it in rest if "/" in it))
            removed = "--leaving" not in given and re.search(r'"removed": ?([1-9]\d*)', dry_run(*counts))
            return (*counts, "--leaving", removed[1]) if removed else counts
    return ()
