"""Values that change from block to block."""

from bisect import bisect_right
from collections import defaultdict
from typing import Generic, TypeVar

V = TypeVar("V")


class History(Generic[V]):
    """The value of each key after each block."""

    def __init__(self, initial: V) -> None:
        self.initial = initial
        self.changes: dict[str, list[tuple[int, V]]] = defaultdict(list)

    def set(self, key: str, height: int, value: V) -> None:
        self.changes[key].append((height, value))

    def at(self, key: str, height: int) -> V:
        changes = self.changes.get(key, [])
        index = bisect_right(changes, height, key=lambda change: change[0])
        return changes[index - 1][1] if index else self.initial
