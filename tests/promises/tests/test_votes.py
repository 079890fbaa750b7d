"""The model's verdict on a vote whose key is retired at about the same time. Few runs reach these cases."""

from dataclasses import replace

import pytest

from promisecheck.record import Member
from promisecheck.treasury import Ballot, Books, Register, Run

HELD = 42
OLD = Register({"7": Member(id="7", address="old", shares=1)}, ())
MOVED = replace(OLD, members={"7": Member(id="7", address="new", shares=1)}, retired=frozenset({"old"}))


@pytest.mark.parametrize(
    ("moved", "ran", "counts"),
    [(41, 42, False), (41, 43, False), (42, 42, False), (42, 43, False), (43, 43, True)],
)
def test_a_retired_key_votes_only_if_its_vote_has_waited_since_before_the_block_of_the_move(
    moved: int, ran: int, counts: bool
) -> None:
    books = Books(MOVED, ballots={"b": Ballot({"choices": ["yes", "no"], "closes_ms": None}, OLD)})
    before, after = (MOVED if moved <= height else OLD for height in (HELD - 1, HELD))
    run = Run("ballots", books, "old", ran, ran, HELD, 0, (before, after), (), {}, 0, None)
    assert (run.vote("b", 0, []).books is not None) == counts
