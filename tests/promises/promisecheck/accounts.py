"""One guardian's accounts as `docs/reference/members.md` has them: keys, invitations and sponsor."""

import json
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from functools import partial

from . import api
from .abi import Json
from .wire import member_account

DEFAULT_DELAY_MS = 7 * 86_400_000


@dataclass
class Delayed:
    key: str
    due: int
    dropped_by: str | None
    """None if the board is making the key the only one."""
    is_extended: bool = False


@dataclass
class Account:
    has_fifth_rules: bool
    keys: frozenset[str] = frozenset()
    former: frozenset[str] = frozenset()
    waiting: list[Delayed] = field(default_factory=list)
    delay_ms: int = 0
    has_objected: bool = False
    parties: set[str] = field(default_factory=set)
    """The keys whose dispute keeps it frozen."""
    sponsored: int = 0
    invitations: dict[str, Json] = field(default_factory=dict)
    """The orders that invite it and are not void, by inviter."""
    invited_until: int = 0
    turns: Counter[str | None] = field(default_factory=Counter)
    """How many drops and objections each key has signed."""

    def keep(self, keys: frozenset[str]) -> None:
        self.former, self.keys = self.former | (self.keys - keys), keys
        self.waiting = [it for it in self.waiting if not it.dropped_by or (it.key in keys and len(keys) > 1)]

    def is_leaving(self, key: str | None) -> bool:
        return self.has_fifth_rules and any(each.dropped_by and each.key == key for each in self.waiting)

    def is_defended_by(self, signer: str | None, change: Json) -> bool:
        """Such a change is free, and a frozen account allows no other."""
        if not self.has_fifth_rules:
            return change["type"] == "object" and any(not each.dropped_by for each in self.waiting)
        if change["type"] == "object":
            others = any(each.dropped_by != signer for each in self.waiting)
            return signer not in self.parties if self.parties else others
        return (
            change["type"] == "drop"
            and not (self.parties or self.is_leaving(signer))
            and change["key"] in self.keys - {signer}
            and all((each.dropped_by, each.key) != (signer, change["key"]) for each in self.waiting)
        )


class Accounts:
    def __init__(self, has_fifth_rules: bool = False, has_seventh_rules: bool = False) -> None:
        self.has_seventh_rules = has_seventh_rules
        self.of: dict[str, Account] = defaultdict(partial(Account, has_fifth_rules))
        self.sponsor, self.allowance = "", 0
        self.approvals: dict[str, set[str]] = defaultdict(set)
        self.time = 0

    def pass_time(self, time: int, halted_since: int | None) -> int:
        """Returns how many changes have waited out their delay."""
        self.time, count = time, 0
        for account in self.of.values():
            for change in list(account.waiting):
                may_extend = account.has_fifth_rules or not change.is_extended
                counts = may_extend and (self.has_seventh_rules or change.due < time)
                if halted_since is not None and halted_since <= change.due and counts:
                    change.due, change.is_extended = change.due + time - halted_since, True
                if change.due <= time and change in account.waiting:
                    account.waiting.remove(change)
                    account.keep(
                        account.keys - {change.key} if change.dropped_by else frozenset({change.key})
                    )
                    if account.parties:
                        account.parties, account.has_objected = set(), False
                    count += 1
        return count

    def may_act(self, transaction: api.Transaction) -> bool:
        account, action = self.of[transaction.sender], transaction.action
        if isinstance(action, api.Keys) and action.change["type"] == "claim":
            invitation = account.invitations.get(action.change["inviter"])
            return bool(not account.keys and invitation and self.time <= invitation["expires"])
        is_defence = isinstance(action, api.Keys) and account.is_defended_by(transaction.key, action.change)
        return transaction.key in account.keys and (is_defence or not account.parties)

    def change(self, transaction: api.Transaction, change: Json) -> bool:
        """Returns whether it succeeds."""
        account, key = self.of[transaction.sender], change.get("key")
        if transaction.basis and transaction.basis.turn != account.turns[transaction.key]:
            return False
        account.turns[transaction.key] += change["type"] in ("drop", "object")
        match change["type"]:
            case "claim":
                account.keys = frozenset({key})
                account.delay_ms = account.invitations[change["inviter"]]["delay_ms"]
            case "add" if key in account.keys:
                pass
            case "add" if key not in account.former and not account.is_leaving(transaction.key):
                account.keys |= {key}
            case "drop" if key == transaction.key and len(account.keys) > 1:
                account.keep(account.keys - {key})
            case "drop" if key in account.keys - {transaction.key} and not account.is_leaving(
                transaction.key
            ):
                account.waiting.append(Delayed(key, self.time + account.delay_ms, transaction.key))
            case "object" if account.parties and transaction.key:
                account.parties.add(transaction.key)
            case "object" if not account.has_fifth_rules:
                account.has_objected |= account.is_defended_by(transaction.key, change)
                account.waiting.clear()
            case "object" if transaction.key:
                others = [each.dropped_by for each in account.waiting if each.dropped_by != transaction.key]
                account.has_objected |= None in others
                account.waiting = [each for each in account.waiting if each.dropped_by == transaction.key]
                if any(others):
                    account.parties, account.waiting = {transaction.key, *filter(None, others)}, []
            case _:
                return False
        return True

    def approve(self, motion: Json, officer: str) -> int:
        approvals = self.approvals[json.dumps(motion)]
        approvals.add(officer)
        return len(approvals)

    def is_barred(self, guardian: str, order: Json) -> bool:
        """Every approval of such an order fails, the first too."""
        if order["type"] == "take_back":
            named = (self.of[member_account(guardian, number)] for number in order["members"])
            return any(not 0 < account.invited_until < self.time for account in named)
        if order["type"] == "invite":
            return bool(order["expires"] < self.time)
        if order["type"] == "replace_keys":
            account = self.of[member_account(guardian, order["member"])]
            return account.has_objected and not account.parties
        return False

    def carry_out(self, guardian: str, order: Json) -> list[str]:
        """Returns the accounts that it empties."""
        match order["type"]:
            case "set_allowance":
                self.sponsor, self.allowance = member_account(guardian, 0), int(order["amount"])
            case "invite":
                for number in (n for first, last in order["members"] for n in range(first, last + 1)):
                    account = self.of[member_account(guardian, number)]
                    if account.has_fifth_rules:
                        account.invitations.clear()
                    account.invitations[order["inviter"]] = order
                    account.invited_until = max(account.invited_until, order["expires"])
            case "void_invitations":
                for number in order["members"]:
                    self.of[member_account(guardian, number)].invitations.clear()
            case "replace_keys":
                account = self.of[member_account(guardian, order["member"])]
                if account.keys:
                    if all(each.dropped_by or each.key != order["key"] for each in account.waiting):
                        account.waiting = [each for each in account.waiting if each.dropped_by]
                        account.waiting.append(Delayed(order["key"], self.time + account.delay_ms, None))
                else:
                    account.keys, account.delay_ms = frozenset({order["key"]}), DEFAULT_DELAY_MS
            case "take_back":
                named = (member_account(guardian, number) for number in order["members"])
                return [address for address in named if not self.of[address].keys]
        return []
