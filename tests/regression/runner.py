"""Runs the cases of cases.toml, and fails unless each ends as the table says."""

import argparse
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import tomllib
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass, replace
from enum import StrEnum
from functools import cache
from pathlib import Path

from releases import RELEASES, ROOT, TARGET, provide

HERE = Path(__file__).resolve().parent
LIMIT_S = 1800
# A killed process leaves its files of `faketime` in /dev/shm, where they stop a later one with its id.
ENTER = 'ip link set lo up && mount -t tmpfs tmpfs /dev/shm && exec "$@"'
NAMESPACES = ["unshare", "--net", "--mount", "sh", "-c", ENTER, "sh"]


class End(StrEnum):
    PASSED = "passed"
    EXPECTED_FAILURE = "failed as expected"
    SKIPPED = "skipped"
    FAILED = "FAILED"
    UNEXPECTED_PASS = "PASSED UNEXPECTEDLY"
    OTHER_REASON = "FAILED FOR ANOTHER REASON"
    BROKEN = "BROKEN SET-UP"


GOOD = {End.PASSED, End.EXPECTED_FAILURE, End.SKIPPED}


@dataclass(frozen=True)
class Case:
    """A row of the table. `name` is a script under cases/, and then its options."""

    name: str
    bug: str
    state: str
    reason: str
    needs: str = ""
    by_hand: str = ""
    seconds: int = 0
    alone: bool = False

    def __post_init__(self) -> None:
        if self.state not in ("open", "limit", "fixed", "unshown"):
            raise ValueError(f"{self.name}: the state must be open, limit, fixed or unshown")

    @property
    def script(self) -> Path:
        return HERE / "cases" / f"{self.name.split()[0]}.py"

    @property
    def log_name(self) -> str:
        return re.sub(r"[/ ]", "-", self.name) + ".log"

    @property
    def is_quick(self) -> bool:
        return not self.seconds and RELEASES.keys().isdisjoint(self.needs.split())


def table() -> list[Case]:
    return [Case(name, **row) for name, row in tomllib.loads((HERE / "cases.toml").read_text()).items()]


def judge(case: Case, status: int, output: str) -> End:
    """A verdict counts only if the exit status and the last line agree on it."""
    last = "".join(output.splitlines()[-1:])
    if "Traceback (most recent" in output or (status, last.split(":")[0]) not in ((0, "OK"), (1, "BUG")):
        return End.BROKEN
    if case.state not in ("open", "limit"):
        return End.FAILED if status else End.PASSED
    if not status:
        return End.UNEXPECTED_PASS
    return End.EXPECTED_FAILURE if re.search(case.reason, output, re.DOTALL) else End.OTHER_REASON


def succeeds(*command: str | Path) -> bool:
    return bool(shutil.which(command[0])) and subprocess.run(command, capture_output=True).returncode == 0


@cache
def lack(need: str) -> str:
    """Why a need is not met, or nothing. A released binary is built from git history if it must be."""
    if need in RELEASES:
        return provide(need)
    if need == "root":
        return "" if succeeds(*NAMESPACES, "true") else "no network and mount namespaces, which take root"
    if need == "loop":
        return "" if succeeds("losetup", "--find") else "no loop device"
    if need == "web":
        is_built = (ROOT / "web/dist/client/index.js").exists()
        return "" if is_built else "there is no web/dist: run `.ci/run web-lint`"
    return "" if shutil.which(need) else f"{need} is not installed"


def execute(case: Case, log: Path) -> tuple[int, float]:
    """Runs a script in a process group of its own, and leaves nothing of that running.

    Returns its exit status, and the seconds of processor time that it and its nodes took.
    """
    is_apart = not lack("root") and "cargo" not in case.needs.split()  # cargo needs its registry.
    command = [*NAMESPACES * is_apart, sys.executable, str(case.script), *case.name.split()[1:]]
    with open(log, "w") as out, tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as work:
        environment = os.environ | {"PYTHONPATH": str(HERE), "TMPDIR": work}
        environment |= {"REGRESSION_NAMESPACES": "1"} if is_apart else {}
        child = subprocess.Popen(
            command,
            cwd=ROOT,
            env=environment,
            stdin=subprocess.DEVNULL,
            stdout=out,
            stderr=out,
            start_new_session=True,
        )

        def end_group() -> None:
            with suppress(ProcessLookupError):
                os.killpg(child.pid, signal.SIGKILL)

        limit = threading.Timer(LIMIT_S, end_group)
        limit.start()
        _, status, usage = os.wait4(child.pid, 0)
        limit.cancel()
        end_group()
        child.returncode = os.waitstatus_to_exitcode(status)
        return child.returncode, usage.ru_utime + usage.ru_stime


def run(case: Case, logs: Path) -> End:
    if lacks := "; ".join(filter(None, map(lack, case.needs.split()))):
        print(f"{End.SKIPPED:19} {case.bug:5} {case.name}: {lacks}", flush=True)
        return End.SKIPPED
    log, began = logs / case.log_name, time.time()
    status, busy_s = execute(case, log)
    output = log.read_text(errors="replace")
    end = judge(case, status, output)
    shown = "".join(output.splitlines()[-1:])[:150] if end in GOOD else f"\n{output[-3000:]}"
    took = f"{time.time() - began:.0f} s, {busy_s:.0f} s of processor"
    print(f"{end:19} {case.bug:5} {case.name} ({took}): {shown}", flush=True)
    return end


def run_all(cases: list[Case], at_once: int, run_one: Callable[[Case], End]) -> dict[Case, End]:
    """Those that must be alone come last, in turn."""
    together = [it for it in cases if not it.alone]
    with ThreadPoolExecutor(at_once) as pool:
        ends = dict(zip(together, pool.map(run_one, together), strict=True))
    return ends | {it: run_one(it) for it in cases if it.alone}


def summary(ends: dict[Case, End], logs: Path) -> str:
    """Names each bad end again, since a viewer may keep only the end of a long output."""
    lines = []
    for case, end in ends.items():
        if end not in GOOD:
            last = (logs / case.log_name).read_text(errors="replace").splitlines()[-3:]
            lines += [f"{end} {case.bug} {case.name}:", *(f"    {it[:300]}" for it in last)]
    counts = Counter(ends.values())
    totals = ", ".join(f"{counts[end]} {end}" for end in End if counts[end])
    return "\n".join([*lines, f"{totals} (outputs are in {logs})"])


def main() -> bool:
    parser = argparse.ArgumentParser(prog="tests/regression/run", description=__doc__)
    parser.add_argument("wanted", nargs="*", help="bugs such as F40, or starts of names; by default all")
    part = parser.add_mutually_exclusive_group()
    part.add_argument("--ci", action="store_true", help="leave out the cases that are run by hand")
    part.add_argument("--by-hand", action="store_true", help="run only those")
    parser.add_argument("--quick", action="store_true", help="leave out what is slow or needs a release")
    parser.add_argument(
        "--control", action="store_true", help="leave each trigger out, so that all must pass"
    )
    parser.add_argument("--replaced", action="store_true", help="first replace each genesis's producers")
    parser.add_argument("--binary", type=Path, default=TARGET / "debug/marrowgate", help="the binary to test")
    parser.add_argument(
        "--logs", type=Path, default=TARGET / "regression/logs", help="where outputs are kept"
    )
    parser.add_argument("-j", type=int, default=4, help="how many run at once")
    given = parser.parse_args()
    wanted = tuple(given.wanted)
    cases = [it for it in table() if not wanted or it.bug in wanted or it.name.startswith(wanted)]
    cases = [it for it in cases if not (given.ci if it.by_hand else given.by_hand)]
    cases = [it for it in cases if it.is_quick or not given.quick]
    cases.sort(key=lambda it: -it.seconds)
    if not cases or not given.binary.exists():
        parser.error(f"there is no {given.binary}: run `cargo build`" if cases else "no case matches")
    if given.control:
        cases = [replace(it, name=f"{it.name} --control", state="fixed") for it in cases]
    if given.replaced:
        os.environ["REGRESSION_REPLACED"] = "1"
    # Under `nohup` this is ignored, and the nodes would inherit that.
    signal.signal(signal.SIGHUP, lambda *_: None)
    os.environ["MARROWGATE"] = str(given.binary.resolve())
    os.environ["PATH"] += ":/usr/sbin:/sbin"
    given.logs.mkdir(parents=True, exist_ok=True)
    for need in {need for it in cases for need in it.needs.split()}:
        lack(need)
    ends = run_all(cases, given.j, lambda it: run(it, given.logs))
    print(summary(ends, given.logs))
    return set(ends.values()) <= GOOD


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
