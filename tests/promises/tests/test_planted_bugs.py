"""Each check fires on a bug that is planted in a good record.

The `.jsonl.xz` files are records of real runs, made as the README says.
"""

import gzip
import lzma
from pathlib import Path

import fault_bugs  # noqa: F401
import feature_bugs  # noqa: F401
import ledger_bugs  # noqa: F401
import pytest
import token_bugs  # noqa: F401
import treasury_bugs  # noqa: F401
from planting import BUGS, Bug

from promisecheck import record as rec
from promisecheck.checks import CHECKS, violations
from promisecheck.model import Model

RECORDS = {
    name: lzma.decompress(Path(__file__).with_name(f"{name}.jsonl.xz").read_bytes()).splitlines(keepends=True)
    for name in ("good", "faults", "features", "tokens")
}


@pytest.mark.parametrize("record", RECORDS)
def test_a_good_record_passes_every_check(record: str) -> None:
    assert not any(violations(Model(rec.Record.parse(RECORDS[record]))).values())


@pytest.mark.parametrize(("bug", "check", "record"), BUGS)
def test_a_planted_bug_is_caught(bug: Bug, check: str, record: str) -> None:
    good = Model(rec.Record.parse(RECORDS[record]))
    bug(good)
    assert list(CHECKS[check](Model(rec.Record(good.whole_record.entries))))


def test_every_check_has_a_planted_bug() -> None:
    assert {check for _, check, _ in BUGS} == set(CHECKS)


def test_every_check_is_listed_with_its_promise() -> None:
    promises = Path(__file__).parents[1].joinpath("PROMISES.md").read_text()
    assert [name for name in CHECKS if f"`{name}`" not in promises] == []


def test_the_record_of_a_killed_recorder_is_checked_and_does_not_pass(tmp_path: Path) -> None:
    whole, path = gzip.compress(b"".join(RECORDS["good"]), 1), tmp_path / "record.jsonl.gz"
    path.write_bytes(whole[: len(whole) // 2])
    assert "the run did not finish" in violations(Model(rec.Record.read(path)))["the_chain_recovers"]
