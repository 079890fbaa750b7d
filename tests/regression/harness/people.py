"""A cooperative's people, what they mean to happen, and how the chain differs from that.

Nothing here knows a rule of the ledger or of the treasury.
"""

import csv
import io
import json
from dataclasses import dataclass, field
from pathlib import Path

from harness.net import Net

COIN = 1_000_000


@dataclass(frozen=True)
class Key:
    file: Path
    address: str
    options: tuple[str, ...] = ()
    """What a command needs besides, if the address is a member's account."""


@dataclass(eq=False)
class Person:
    id: str
    key: Key
    shares: int
    is_member: bool = True

    def row(self) -> tuple[str, str, int]:
        return self.id, self.key.address, self.shares


@dataclass
class Request:
    """A cash-out that has not been refunded."""

    reference: str
    person: Person
    paid_from: str
    coins: int


@dataclass
class Truth:
    people: list[Person] = field(default_factory=list)
    requests: list[Request] = field(default_factory=list)
    coins: dict[str, int] = field(default_factory=dict)
    """What each key should hold, lost ones too. All fees together stay below half a coin."""
    words: dict[str, str] = field(default_factory=dict)
    """For a path of the API, what it should show by the latest word on that subject."""

    def members(self) -> list[Person]:
        return [it for it in self.people if it.is_member]

    def rows(self) -> list[tuple[str, str, int]]:
        return [it.row() for it in self.members()]

    def shares(self) -> int:
        return sum(it.shares for it in self.members())

    def pay(self, person: Person, coins: int) -> None:
        self.coins[person.key.address] += coins

    def differences(self, net: Net, treasury: str) -> list[str]:
        held = {it: round(net.balance(it) / COIN) for it in self.coins}
        found = [f"{it} has {held[it]} coins, not {due}" for it, due in self.coins.items() if held[it] != due]
        for path, word in self.words.items():
            if word not in (shown := json.dumps(net.get(path))):
                found.append(f"the latest word was {word}, but {path} has {shown[:300]}")
        plan = net.attempt("treasury", "dividend", treasury, 100, "--dry-run").stdout
        rows = {(it["member"], it["address"], int(it["shares"])) for it in csv.DictReader(io.StringIO(plan))}
        if rows != set(self.rows()):
            found.append(f"the register would pay {rows - set(self.rows())}, not {set(self.rows()) - rows}")
        return found
