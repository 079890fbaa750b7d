"""Each signer's turn and term, as docs/reference/transactions.md says they change. Only rules 6 have them."""

import json
from collections import Counter, defaultdict
from itertools import islice

from . import api

INVITATIONS = ("invite", "void_batch", "void_invitations")
FEW_ACCOUNTS = 16

Accounts = tuple[int, ...] | None
"""The few accounts whose invitations an order is about. None is the whole of its subject."""


def subject(action: api.Guard | api.Upgrade) -> tuple[str, Accounts]:
    if isinstance(action, api.Upgrade):
        return action.contract, None
    guardian, order = action.motion["guardian"], action.motion["order"]
    if order["type"] not in INVITATIONS:
        return json.dumps([guardian, order["type"], order.get("member"), order.get("members")]), None
    named = order.get("members", [])
    if order["type"] == "invite":
        named = (number for first, last in named for number in range(first, last + 1))
    accounts = tuple(islice(named, FEW_ACCOUNTS + 1))
    return json.dumps([guardian, "invitations"]), accounts if 0 < len(accounts) <= FEW_ACCOUNTS else None


def overlaps(one: Accounts, other: Accounts) -> int:
    """By how much an order about the `one` raises the turn of an order about the `other`."""
    return 1 if one is None or other is None else sum(map(one.count, other))


class Turns:
    def __init__(self) -> None:
        self.orders: dict[tuple[str, str], list[Accounts]] = defaultdict(list)
        """Those that came with the right turn, by signer and subject."""
        self.cancels: Counter[str] = Counter()
        """Those of unused nonces."""
        self.terms: set[int] = set()
        self.ended_terms: set[int] = set()

    def restart(self) -> None:
        self.ended_terms |= self.terms

    def is_late(self, transaction: api.Transaction, action: api.Guard | api.Upgrade) -> bool:
        """Takes an order that a block holds for the first time."""
        basis = transaction.basis
        assert basis
        name, accounts = subject(action)
        earlier = self.orders[transaction.sender, name]
        if basis.turn != sum(overlaps(it, accounts) for it in earlier) + self.cancels[transaction.sender]:
            return True
        earlier.append(accounts)
        self.terms.add(basis.term)
        return basis.term in self.ended_terms
