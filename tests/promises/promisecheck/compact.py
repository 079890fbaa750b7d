"""Two replies that come only in borsh: a block's outcomes in brief, and a page of a contract's storage."""

import io
from collections.abc import Iterator

from . import api

STATUSES: tuple[api.TxStatus, ...] = ("pending", "waiting", "running", "succeeded", "failed")
WHOLE = 255
HEAD_BYTES = 8 + 32 + 32 + 8 + 2
STEP_BYTES = 32 + 8 + 8 + 32


class Data(io.BytesIO):
    def take(self, count: int) -> bytes:
        if len(taken := self.read(count)) < count:
            raise ValueError("the reply ends early")
        return taken

    def number(self, size: int) -> int:
        return int.from_bytes(self.take(size), "little")

    def items(self) -> range:
        return range(self.number(4))

    def sized(self) -> bytes:
        return self.take(self.number(4))


def whole_outcome(data: Data) -> api.Outcome:
    id, status, _ = data.take(32).hex(), STATUSES[data.number(1)], data.take(1)
    return api.Outcome(id, status, data.number(8), str(data.number(16)))


def brief_outcomes(reply: bytes) -> api.BlockOutcomes:
    """A brief outcome has only the start of its id."""
    data = Data(reply)
    data.take(HEAD_BYTES)
    for _ in data.items():
        data.take(STEP_BYTES)
        data.take(32 * data.number(1))
    whole = [whole_outcome(data) for _ in data.items()][::-1]
    repeats = [data.take(32).hex() for _ in data.items()]
    prices = [(data.number(8), str(data.number(16)), data.take(1))[:2] for _ in data.items()]
    forms, starts = data.sized(), Data(data.sized())
    outcomes = [
        whole.pop() if form == WHOLE else api.Outcome(starts.take(8).hex(), "succeeded", *prices[form])
        for form in forms
    ]
    if whole or starts.read() or data.read():
        raise ValueError("the reply has more than its outcomes")
    return api.BlockOutcomes(outcomes, repeats)


def says_the_same(reply: bytes, full: api.BlockOutcomes) -> bool:
    try:
        brief = brief_outcomes(reply)
        return brief.repeats == full.repeats and all(
            long.id.startswith(it.id) and (it.status, it.units, it.fee) == (long.status, long.units, long.fee)
            for it, long in zip(brief.outcomes, full.outcomes, strict=True)
        )
    except (ValueError, IndexError):
        return False


def entries(page: bytes) -> Iterator[tuple[str, str]]:
    data, key = Data(page), b""
    while data.tell() < len(page):
        key = key[: data.number(2)] + data.sized()
        yield key.hex(), data.sized().hex()


def storage_page(reply: bytes) -> tuple[int, list[tuple[str, str]]]:
    """Its height, and its keys and values."""
    data = Data(reply)
    return data.number(8), list(entries(data.sized()))
