"""One named check for each promise in PROMISES.md. Importing a module here adds its checks to the list."""

from . import finality, ledger, statuses, treasuries
from .registry import CHECKS, violations

__all__ = ["CHECKS", "finality", "ledger", "statuses", "treasuries", "violations"]
