"""Tokens as docs/reference/tokens.md describes them, and what `issuer.wat` must do with them."""

from dataclasses import dataclass

from . import api
from .history import History
from .probe import Work
from .wire import address, u128

TOKENS = "token_payouts_land_whole"
ISSUE, PAY = METHODS = ("issue", "pay_interest")
FIRST_BALANCE, DIVISOR, REFUSING = 2**40, 2**20, 8


@dataclass(frozen=True)
class Payout:
    """A call that succeeds: by how much it changes each balance, and so the supply."""

    changes: list[tuple[str, int]]
    output: str | None = None


class Tokens:
    def __init__(self) -> None:
        self.balances: dict[str, History[int]] = {}
        self.supplies = History(0)

    def of(self, token: str) -> History[int]:
        return self.balances.setdefault(token, History(0))

    def credit(self, height: int, token: str, holder: str, amount: int) -> None:
        self.of(token).set(holder, height, self.of(token).at(holder, height) + amount)

    def lacks(self, height: int, transaction: api.Transaction) -> bool:
        """Whether its sender then had none of the token that it spends."""
        action = transaction.action
        spent = action.tokens if isinstance(action, api.Call) else action
        if not isinstance(spent, api.Tokens | api.TransferToken):
            return False
        return not self.of(spent.token).at(transaction.sender, height)

    def strands(self, action: api.Action) -> bool:
        """Whether it transfers tokens to a contract. Issuers are the only ones that are tried."""
        return isinstance(action, api.TransferToken) and action.to in self.supplies.changes

    def transfer(self, height: int, sender: str, transfer: api.TransferToken) -> bool:
        amount = int(transfer.amount)
        if is_covered := self.of(transfer.token).at(sender, height) >= amount:
            self.credit(height, transfer.token, sender, -amount)
            self.credit(height, transfer.token, transfer.to, amount)
        return is_covered

    def attach(self, height: int, sender: str, call: api.Call) -> None:
        if call.tokens:
            self.credit(height, call.tokens.token, sender, -int(call.tokens.amount))

    def begin(self, height: int, call: api.Call) -> Payout | None:
        """Runs the call in one piece, on the balances of its start. None if it fails."""
        if call.method == ISSUE:
            holders = (call.input[at : at + 64] for at in range(0, len(call.input), 64))
            return Payout([(address(bytes.fromhex(it)), FIRST_BALANCE) for it in holders])
        work, history = Work.decode(call.input), self.of(call.contract)
        if work.fails or (call.tokens and work.tag % REFUSING == 0):
            return None
        held = {holder: history.at(holder, height) for holder in history.changes}
        minted = [(holder, balance * work.amount // DIVISOR) for holder, balance in held.items()]
        output = u128(self.supplies.at(call.contract, height)) + u128(sum(held.values()))
        return Payout([(call.contract, -2 * work.amount), (work.payee, work.amount), *minted], output.hex())

    def land(self, height: int, sender: str, call: api.Call, payout: Payout | None) -> None:
        if call.tokens:
            self.credit(
                height, call.tokens.token, call.contract if payout else sender, int(call.tokens.amount)
            )
        if payout:
            for holder, amount in payout.changes:
                self.credit(height, call.contract, holder, amount)
            growth = sum(amount for _, amount in payout.changes)
            self.supplies.set(call.contract, height, self.supplies.at(call.contract, height) + growth)
