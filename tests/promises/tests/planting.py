"""The list of planted bugs, each with the check that must catch it."""

from collections.abc import Callable

from promisecheck import api
from promisecheck.model import Life, Model

OTHER_HASH = "ab" * 32

Bug = Callable[[Model], None]
"""Corrupts `model.whole_record`. The model is that of the good record, and only helps to find the place."""
BUGS: list[tuple[Bug, str, str]] = []


def caught_by(check: str, record: str = "good") -> Callable[[Bug], Bug]:
    def register(bug: Bug) -> Bug:
        BUGS.append((bug, check, record))
        return bug

    return register


def last_outcome(model: Model, life: Life) -> tuple[list[api.Outcome], api.Outcome]:
    outcomes = model.blocks[life.ended or 0].outcomes
    return outcomes, next(outcome for outcome in reversed(outcomes) if outcome.id == life.signed.id)
