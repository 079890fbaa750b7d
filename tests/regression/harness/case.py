"""One run of a case: its options, its folder, its children and its verdict.

A case ends in `verdict`. Any other end, such as a failed assertion, is a broken set-up.
"""

import atexit
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any, NoReturn, TypeVar

T = TypeVar("T")

ROOT = Path(__file__).resolve().parents[3]
BINARY = Path(os.environ["MARROWGATE"])
CONTROL = "--control" in sys.argv
RULES_5 = "--rules-5" in sys.argv
"""Release 0.5.0 makes each network's genesis, so that the binary under test runs a chain of rules 5."""
RULES_6 = "--rules-6" in sys.argv
"""The same with release 0.6.0 and rules 6."""
WORK = Path(tempfile.mkdtemp())
BEGAN = time.time()
CHILDREN: list[subprocess.Popen[Any]] = []

os.environ["XDG_STATE_HOME"] = str(WORK / "state")
signal.signal(signal.SIGTERM, lambda *_: broken("it was told to stop"))


@atexit.register
def clean_up() -> None:
    # Latest first, since a traced node cannot end before its tracer.
    for child in reversed(CHILDREN):
        child.kill()
        child.wait()
    shutil.rmtree(WORK, ignore_errors=True)


def first_release() -> Path:
    return Path(os.environ["MARROWGATE_FORMAT_1"])


def second_release() -> Path:
    return Path(os.environ["MARROWGATE_FORMAT_2"])


def third_release() -> Path:
    return Path(os.environ["MARROWGATE_FORMAT_3"])


def fourth_release() -> Path:
    return Path(os.environ["MARROWGATE_FORMAT_4"])


def fifth_release() -> Path:
    return Path(os.environ["MARROWGATE_FORMAT_5"])


def sixth_release() -> Path:
    return Path(os.environ["MARROWGATE_FORMAT_6"])


def say(*words: object) -> None:
    text = " ".join(map(str, words)).replace(f"{WORK}/", "")
    text = re.sub(r"\b(mg1\w{6})\w{52}\b|\b([0-9a-f]{8})[0-9a-f]{56}\b", r"\1\2…", text)
    print(f"{time.time() - BEGAN:6.1f} s  {text}", flush=True)


def verdict(shows: object, bad: str, good: str = "") -> NoReturn:
    """`bad` describes the bug, and also its absence if there is no `good`."""
    print(f"BUG: {bad}" if shows else f"OK: {good or bad}", flush=True)
    sys.exit(1 if shows else 0)


def broken(why: object) -> NoReturn:
    print(f"BROKEN SET-UP: {why}", flush=True)
    sys.exit(2)


def spawn(*command: object, **options: Any) -> subprocess.Popen[Any]:
    """Starts a program that ends with the case."""
    CHILDREN.append(child := subprocess.Popen(list(map(str, command)), **options))
    return child


def sh(*command: object, stdin: str | None = None) -> None:
    subprocess.run(list(map(str, command)), input=stdin, text=True, check=True, stdout=subprocess.DEVNULL)


def until(test: Callable[[], T], seconds: float, gap: float = 0.05) -> T:
    """The test's first true result, or its last one when the time is up."""
    deadline = time.time() + seconds
    while not (found := test()) and time.time() < deadline:
        time.sleep(gap)
    return found


def wait_for(test: Callable[[], object], seconds: float = 60, what: str = "a step of the set-up") -> None:
    if not until(test, seconds):
        broken(f"{what} did not happen in {seconds} s")


def capture(pattern: str, text: str) -> str:
    """The first group of a pattern that the text must hold."""
    found = re.search(pattern, text)
    return found[1] if found else broken(f"no {pattern} in {text[:500]}")
