"""What operators and hardware do to a node's `data` folder."""

import random
import shutil
import subprocess
from pathlib import Path

PAGE = 4096
SPOILABLE = ("blocks-", "index-", "checkpoints", "inbox-", "votes", "piece-", "whole-", "shared-", "seal-")
"""Not the state: a node that meets damage there stops, as the docs say."""


def files(folder: Path) -> list[Path]:
    return sorted(path for path in folder.rglob("*") if path.is_file())


def marks(home: Path) -> Path:
    """The folder that stands for the machine's own, where a producer marks its votes."""
    return home.with_suffix(".marks")


def copy(data: Path, to: Path) -> None:
    """`cp -r`. It complains of files that a running node deletes meanwhile, and copies the rest."""
    subprocess.run(["cp", "-r", data, to], stderr=subprocess.DEVNULL, check=False)


def replace(data: Path, old: Path) -> None:
    shutil.rmtree(data)
    shutil.copytree(old, data)


def forget_votes(home: Path) -> None:
    (home / "last-vote").unlink(missing_ok=True)
    shutil.rmtree(marks(home), ignore_errors=True)


def lose(home: Path) -> None:
    """Leaves what operators are told to keep apart: the key, the genesis, the settings and `committee`."""
    forget_votes(home)
    shutil.rmtree(home / "data")


def write_back(data: Path, old: Path) -> None:
    """Puts the old bytes into the same files and drops the marks, as a rollback of the whole machine does."""
    forget_votes(data.parent)
    for path in files(data):
        if not (old / path.relative_to(data)).exists():
            path.unlink()
    shutil.copytree(old, data, copy_function=shutil.copyfile, dirs_exist_ok=True)
    # Such a rollback leaves no sign, so the data must not miss the marks.
    (data / "chain" / "marked").unlink(missing_ok=True)


def records(data: Path) -> list[Path]:
    return [path for path in files(data) if path.parent != data and path.stat().st_size]


def flip_bits(data: Path, rng: random.Random) -> None:
    """One in every file."""
    for path in records(data):
        with path.open("r+b") as file:
            offset = file.seek(rng.randrange(path.stat().st_size))
            byte = file.read(1)[0]
            file.seek(offset)
            file.write(bytes([byte ^ 1 << rng.randrange(8)]))


def spoil_pages(data: Path, rng: random.Random) -> list[str]:
    """Fills a page with noise in one file of each kind, and names them."""
    spoilt = []
    for kind in SPOILABLE:
        if paths := [path for path in records(data) if path.name.startswith(kind)]:
            size = (path := rng.choice(paths)).stat().st_size
            with path.open("r+b") as file:
                offset = file.seek(rng.randrange(0, size, PAGE))
                file.write(rng.randbytes(min(PAGE, size - offset)))
            spoilt.append(f"{path.name} at {offset}")
    return spoilt
