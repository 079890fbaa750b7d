"""The runner's judgement, and the table's agreement with the scripts."""

import re
import time
from pathlib import Path

import pytest

from releases import RELEASES
from runner import HERE, Case, End, judge, run_all, summary, table


@pytest.mark.parametrize(
    ("state", "status", "output", "end"),
    [
        ("open", 1, "a step\nBUG: paid twice\n", End.EXPECTED_FAILURE),
        ("open", 1, "BUG: never paid\n", End.OTHER_REASON),
        ("open", 0, "OK: not paid twice\n", End.UNEXPECTED_PASS),
        ("open", 1, "AssertionError: paid twice\n", End.BROKEN),
        ("open", 1, "Traceback (most recent call last):\nBUG: paid twice\n", End.BROKEN),
        ("open", -9, "BUG: paid twice\n", End.BROKEN),
        ("fixed", 0, "OK: paid once\n", End.PASSED),
        ("fixed", 1, "BUG: paid twice\n", End.FAILED),
        ("fixed", 0, "", End.BROKEN),
        ("limit", 1, "BUG: paid twice\n", End.EXPECTED_FAILURE),
        ("limit", 0, "OK: not paid twice\n", End.UNEXPECTED_PASS),
        ("unshown", 1, "BUG: paid twice\n", End.FAILED),
    ],
)
def test_only_the_stated_end_is_good(state: str, status: int, output: str, end: End) -> None:
    assert judge(Case("any", "F0", state, "paid twice"), status, output) == end


def test_the_table_lists_every_script_and_no_other() -> None:
    assert sorted({it.script for it in table()} ^ set((HERE / "cases").rglob("*.py"))) == []


def test_no_reason_fits_a_bare_verdict() -> None:
    assert [it.name for it in table() if re.search(it.reason, "BUG: ")] == []


def test_a_small_machine_builds_no_release() -> None:
    assert [it.name for it in table() if it.is_quick and RELEASES.keys() & it.needs.split()] == []


def test_a_case_that_must_be_alone_overlaps_no_other() -> None:
    events = []

    def note(case: Case) -> End:
        events.append(case.name)
        time.sleep(0.05)
        events.append(case.name)
        return End.PASSED

    cases = [Case(name, "F0", "fixed", "", alone=name in "ab") for name in "abcd"]
    assert run_all(cases, 4, note) == dict.fromkeys(cases, End.PASSED)
    assert "".join(events[4:]) == "aabb"


def test_the_summary_names_each_bad_end(tmp_path: Path) -> None:
    good, bad = Case("a/good", "F1", "fixed", ""), Case("a/bad --twice", "F2", "fixed", "")
    (tmp_path / bad.log_name).write_text("BUG: paid twice\n")
    assert summary({good: End.PASSED, bad: End.FAILED}, tmp_path).splitlines() == [
        "FAILED F2 a/bad --twice:",
        "    BUG: paid twice",
        f"1 passed, 1 FAILED (outputs are in {tmp_path})",
    ]
