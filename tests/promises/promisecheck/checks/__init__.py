"""One named check for each promise in PROMISES.md. Importing a module here adds its checks to the list."""

from . import changes, cooperatives, faults, finality, ledger, members, shares, statuses, tokens, treasuries
from .registry import CHECKS, violations

__all__ = [
    "CHECKS",
    "changes",
    "cooperatives",
    "faults",
    "finality",
    "ledger",
    "members",
    "shares",
    "statuses",
    "tokens",
    "treasuries",
    "violations",
]
