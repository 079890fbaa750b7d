"""Each signer's turn, as docs/reference/transactions.md says it rises. Only rules 6 have turns."""

import json
from collections import Counter

from . import api

INVITATIONS = ("invite", "void_batch", "void_invitations")


def subject(action: api.Guard | api.Upgrade) -> str:
    if isinstance(action, api.Upgrade):
        return action.contract
    order = action.motion["order"]
    part = (
        "invitations"
        if order["type"] in INVITATIONS
        else [order["type"], order.get("member"), order.get("members")]
    )
    return json.dumps([action.motion["guardian"], part])


class Turns:
    def __init__(self) -> None:
        self.orders: Counter[tuple[str, str]] = Counter()
        self.cancels: Counter[str] = Counter()
        """Those of unused nonces."""

    def is_late(self, transaction: api.Transaction, action: api.Guard | api.Upgrade) -> bool:
        """Takes an order that a block holds for the first time."""
        key = transaction.sender, subject(action)
        turn = self.orders[key] + self.cancels[transaction.sender]
        is_late = transaction.basis is not None and transaction.basis.turn != turn
        self.orders[key] += not is_late
        return is_late
