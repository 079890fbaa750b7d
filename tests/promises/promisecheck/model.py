"""The ledger as the docs describe it, replayed over the outcomes in the final blocks.

The blocks say only what ran, and in which order. The model runs each call in one piece and works out every
result, fee and balance for itself. It notes where a block departs from it, under the name of a check.
"""

import json
from collections import Counter, defaultdict
from dataclasses import dataclass, field, replace

from . import abi, api
from .accounts import Accounts
from .history import History
from .probe import FIRST_RUN_ROUNDS, SPREAD_PAGES, Work, code_hash, relayed
from .record import UNLIMITED, Archived, ChainRead, Lookup, Record, Signed, Simulated, Treasury
from .tokens import METHODS, TOKENS, Payout, Tokens
from .treasury import APPROVALS, REPEATED, Books, Cancel, Effect, Halts, Proposal, Register, Role, Run
from .turns import Turns
from .undone import without_undone_answers
from .wire import contract_address, u64, u128

FREE_LOSER_BYTES = 512
NONCE_WORD_UNITS = NEW_ROW_UNITS = 12
KEYS, UPGRADES = "only_an_accounts_keys_act_for_it", "upgrades_land_whole_and_once"
CALLEES, MEMORY = "callees_land_with_their_caller", "calls_have_the_memory_they_state"


@dataclass
class Life:
    """A transaction that a block holds."""

    signed: Signed
    size_units: int
    held: int
    price: int
    """That of a unit, in the first block that held it."""
    status: api.TxStatus = "pending"
    reserved: int = 0
    paid: int = 0
    contract_balance: int = 0
    started: int | None = None
    ended: int | None = None
    units: int = 0
    refund: int = 0
    output: str | None = None
    """What a probe must return."""
    effect: Effect | None = None
    """What a treasury must do."""
    payout: Payout | None = None
    """What an issuer must do."""
    cancelled: bool = False
    is_withdrawn: bool = False
    """Whether this is an upgrade whose approval has ended while it waited."""
    cancels_when_held: int = 0
    payer: str | None = None
    """Who pays its fees, if not its sender."""


@dataclass
class Contract:
    lock: str | None = None
    has_board: bool = False
    line: dict[str, bool] = field(default_factory=dict)
    """The waiting calls in the order in which they came, and whether each is the board's."""

    def in_order(self) -> list[str]:
        return sorted(self.line, key=lambda id: not self.line[id])

    def ahead_of(self, id: str, is_boards: bool) -> str | None:
        boards = (other for other, goes_first in self.line.items() if goes_first)
        head = next(boards if self.has_board else iter(()), id if is_boards else next(iter(self.line), id))
        return None if head == id else head


def cost_key(call: api.Call) -> object:
    """Calls with the same key cost the same."""
    if call.method != "work":
        return call.input
    work = Work.decode(call.input)
    return work.rounds, work.fails


class Model:
    def __init__(self, record: Record) -> None:
        self.whole_record, record = record, without_undone_answers(record)
        self.record, self.setup = record, record.setup
        latest = max((read.reply for read in record.all(ChainRead)), key=lambda it: it.height, default=None)
        self.changes = latest.changes[: latest.epoch] if latest else []
        self.blocks = {archived.block.height: archived for archived in record.all(Archived)}
        self.costs = {
            (cost_key(entry.call), entry.call.max_units): entry.reply.units for entry in record.all(Simulated)
        }
        self.balances = History(0)
        self.tokens = Tokens()
        self.locked = History(False)
        self.probes = History((0, 0))
        self.statuses: History[api.TxStatus] = History("pending")
        self.lives: dict[str, Life] = {}
        self.nonces: dict[tuple[str, int], tuple[str, int]] = {}
        """The transaction that used each nonce, and the height at which it did."""
        self.repeats: dict[str, list[int]] = defaultdict(list)
        """The heights of the blocks that held each transaction after its nonce was used."""
        self.losers: dict[str, Life] = {}
        """The large transactions that have lost their nonce, and paid for their size."""
        self.denied: dict[str, Life] = {}
        self.accounts = Accounts(self.has_fifth_rules(), (self.setup.genesis.rules or 0) >= 7)
        self.turns = Turns()
        self.upgrades: dict[str, Life] = {}
        """Those that have a basis."""
        self.keys = History(frozenset[str]())
        self.parties = History(frozenset[str]())
        """The keys whose dispute keeps an account frozen."""
        self.codes: dict[str, str] = {}
        """The present code of each wide probe. The order in their lines is not modelled."""
        self.events: dict[str, list[api.LandedEvent]] = defaultdict(list)
        self.moves: dict[str, Counter[str]] = defaultdict(Counter)
        """By how much each transaction has changed each balance."""
        self.moving = ""
        self.words: set[tuple[str, int]] = set()
        self.contracts: dict[str, Contract] = defaultdict(Contract)
        self.roles: dict[str, tuple[Treasury, Role]] = {}
        self.books: History[Books | None] = History(None)
        for treasury in self.setup.treasuries:
            self.found(treasury)
        self.first_revisions: dict[str, int] = {}
        """The revision at which each register was loaded, as its first approval names it."""
        self.named: dict[str, Proposal] = {}
        """The proposal that each hash in a result has last stood for."""
        self.hashes: dict[Proposal, str] = {}
        self.halts: Halts = ()
        self.on_hold: set[str] = set()
        """The funds that a declared loss has put on hold. Nobody here reconciles one."""
        self.stopped: set[str] = set()
        """The payouts that were running then."""
        self.outputs: dict[str, str] = {}
        self.asked_while_waiting: dict[int, set[str]] = defaultdict(set)
        for info in (read.reply for read in record.all(Lookup) if read.reply):
            if info.status == "succeeded":
                self.outputs.setdefault(info.id, info.output or "")
            elif info.status == "waiting":
                self.asked_while_waiting[info.height].add(info.id)
        self.places: dict[tuple[str, int], api.Waiting] = {}
        """Where those calls stood after those blocks."""
        self.departures: dict[str, list[str]] = defaultdict(list)
        self.reached: Counter[str] = Counter()
        self.height = self.setup.first_height - 1
        while archived := self.blocks.get(self.height + 1):
            self.height += 1
            self.replay(archived)

    def found(self, treasury: Treasury) -> None:
        books = Books(Register({member.id: member for member in treasury.members}, (self.setup.funder,)))
        self.roles[treasury.fund] = treasury, "fund"
        self.roles[treasury.register] = treasury, "register"
        self.roles[treasury.ballots] = treasury, "ballots"
        self.contracts[treasury.fund].has_board = self.contracts[treasury.register].has_board = True
        for contract in treasury.interfaces:
            self.books.set(contract, 0, books)

    def books_at(self, contract: str, height: int) -> Books:
        """With the register of that height."""
        own, register = (self.books.at(each, height) for each in (contract, self.roles[contract][0].register))
        assert own and register
        return replace(own, register=register.register)

    def interface(self, contract: str) -> api.Interface:
        return self.roles[contract][0].interfaces[contract]

    def price_at(self, height: int) -> int:
        made = (each.change for each in reversed(self.changes) if (each.first_height or 0) <= height)
        prices = (change["params"]["unit_price"] for change in made if "params" in change)
        return int(next(prices, self.setup.genesis.params.unit_price))

    def depart(self, check: str, id: str, text: str) -> None:
        self.departures[check].append(f"block {self.height}: {id} {text}")

    def balance(self, address: str) -> int:
        return self.balances.at(address, self.height)

    def credit(self, address: str, amount: int) -> None:
        self.balances.set(address, self.height, self.balance(address) + amount)
        self.moves[address][self.moving] += amount

    def can_pay(self, sender: str, amount: int) -> bool:
        return sender == self.setup.funder or self.balance(sender) >= amount

    def replay(self, archived: Archived) -> None:
        self.time, self.price = archived.block.time, self.price_at(self.height)
        least_halt = max(3 * self.setup.genesis.params.block_time_ms, 2_000)
        if (parent := self.blocks.get(self.height - 1)) and self.time - parent.block.time >= least_halt:
            self.halts += ((parent.block.time, self.time),)
        halted_since = self.halts[-1][0] if self.halts and self.halts[-1][1] == self.time else None
        self.reached["changes of keys after their delay"] += self.accounts.pass_time(self.time, halted_since)
        if any("restart" in it.change and it.first_height == self.height for it in self.changes):
            self.turns.restart()
            self.withdraw_orders(None)
        # The restart's own block declares the loss. The new epoch begins with the next.
        if any(it.declares_loss and it.first_height == self.height + 1 for it in self.changes):
            self.hold_funds()
        transactions = [self.record.signed[outcome.id].transaction for outcome in archived.outcomes]
        self.cancels = {
            (transaction.sender, transaction.action.nonce)
            for transaction, outcome in zip(transactions, archived.outcomes, strict=True)
            if isinstance(transaction.action, api.Cancel) and outcome.status == "succeeded"
        }
        for transaction, outcome in zip(transactions, archived.outcomes, strict=True):
            self.moving = outcome.id
            if transaction.key and (outcome.id in self.denied or not self.accounts.may_act(transaction)):
                self.deny(outcome)
                continue
            winner, _ = self.nonces.get((transaction.sender, transaction.nonce), (outcome.id, 0))
            if winner != outcome.id:
                self.lose(outcome, winner)
                continue
            life = self.lives.get(outcome.id) or self.admit(self.record.signed[outcome.id])
            if life.ended is not None:
                self.depart("at_most_once", outcome.id, f"had already ended in block {life.ended}")
                continue
            action = life.signed.transaction.action
            if isinstance(action, api.Guard | api.Upgrade) and self.fails_on_arrival(life, action):
                self.end(life, outcome, "failed", KEYS if isinstance(action, api.Guard) else UPGRADES)
            elif isinstance(action, api.Call):
                self.call(life, action, outcome)
            elif isinstance(action, api.Keys | api.Guard):
                self.end(life, outcome, "succeeded" if self.guard(transaction, action) else "failed", KEYS)
            else:
                self.plain(life, outcome)
            life.status = outcome.status
            self.statuses.set(outcome.id, self.height, outcome.status)
        for id in archived.repeats:
            self.repeat(id)
        self.credit(self.setup.genesis.fee_account, archived.other_fees)
        for address, account in self.accounts.of.items():
            if account.keys != self.keys.at(address, self.height):
                self.keys.set(address, self.height, account.keys)
            if account.parties != self.parties.at(address, self.height):
                self.parties.set(address, self.height, frozenset(account.parties))
        if asked := self.asked_while_waiting.get(self.height):
            for contract in (it for address, it in self.contracts.items() if address not in self.codes):
                for place, id in enumerate(contract.in_order(), 1):
                    if id in asked:
                        self.places[id, self.height] = api.Waiting(place, contract.lock)

    def hold_funds(self) -> None:
        for fund in (it.fund for it in self.setup.treasuries):
            if any(it.name == "hold" for it in self.interface(fund).methods):
                self.on_hold.add(fund)
                self.stopped.update(filter(None, [self.contracts[fund].lock]))

    def withdraw_orders(self, signer: str | None) -> None:
        """Ends the approvals of one signer, or of all. Only orders of rules 6 end so, and they have terms."""
        if self.turns.terms:
            for approvers in self.accounts.approvals.values():
                approvers -= {signer} if signer else set(approvers)
        for life in self.upgrades.values():
            life.is_withdrawn |= life.status == "waiting" and signer in (None, life.signed.transaction.sender)

    def fails_on_arrival(self, life: Life, order: api.Guard | api.Upgrade) -> bool:
        transaction = life.signed.transaction
        if life.status != "pending" or not transaction.basis:
            return False
        if isinstance(order, api.Upgrade):
            self.upgrades[life.signed.id] = life
        is_strangers = isinstance(order, api.Upgrade) and transaction.sender != self.setup.funder
        return is_strangers or self.turns.is_late(transaction, order)

    def deny(self, outcome: api.Outcome) -> None:
        """It uses its nonce only if a freeze is the cause, and the key's own account pays for its size."""
        signed = self.record.signed[outcome.id]
        if signed.id in self.denied or signed.id in self.lives:
            self.depart("at_most_once", signed.id, "has a second outcome")
            return
        life = Life(signed, -(-signed.size // 4), self.height, self.price, payer=signed.transaction.key)
        self.denied[signed.id] = life
        transaction = signed.transaction
        is_claim = isinstance(transaction.action, api.Keys) and transaction.action.change["type"] == "claim"
        if transaction.key in self.accounts.of[transaction.sender].keys and not is_claim:
            self.nonces.setdefault((transaction.sender, transaction.nonce), (signed.id, self.height))
        self.charge_size(life)
        self.end(life, outcome, "failed", KEYS)
        self.statuses.set(signed.id, self.height, "failed")
        self.reached["transactions that a block denied"] += 1

    def lose(self, outcome: api.Outcome, winner: str) -> None:
        """A large loser fails in the first block that holds it, and pays for its size."""
        signed = self.record.signed[outcome.id]
        if outcome.status != "failed" or signed.size <= FREE_LOSER_BYTES or signed.id in self.losers:
            self.depart("at_most_once", signed.id, f"has an outcome, though {winner} had used its nonce")
            return
        life = self.losers[signed.id] = Life(signed, -(-signed.size // 4), self.height, self.price)
        self.charge_size(life)
        self.end(life, outcome, "failed", "at_most_once")
        self.statuses.set(signed.id, self.height, "failed")
        self.reached["losers that paid"] += 1

    def repeat(self, id: str) -> None:
        """A copy changes nothing. A small loser of a nonce fails in the first block that holds it."""
        transaction = self.record.signed[id].transaction
        self.repeats[id].append(self.height)
        if (transaction.sender, transaction.nonce) not in self.nonces and id not in self.denied:
            self.depart("at_most_once", id, "was ignored, though its nonce is unused")
        elif id not in self.statuses.changes:
            if self.record.signed[id].size > FREE_LOSER_BYTES:
                self.depart("fees_follow_the_price_list", id, "is large, and paid nothing as a loser")
            self.reached["losers of a nonce"] += 1
            self.statuses.set(id, self.height, "failed")

    def admit(self, signed: Signed) -> Life:
        """The first block that holds a transaction uses its nonce, and charges for its size."""
        sender, nonce = signed.transaction.sender, signed.transaction.nonce
        life = self.lives[signed.id] = Life(
            signed, -(-signed.size // 4) + self.use_nonce(signed.id, sender, nonce), self.height, self.price
        )
        match signed.transaction.action:
            case api.Guard() | api.Keys({"type": "claim" | "add"}):
                life.size_units += NEW_ROW_UNITS
            case api.Keys(change) if self.accounts.of[sender].is_defended_by(signed.transaction.key, change):
                life.size_units = 0
        if signed.transaction.key and life.size_units:
            account, fee = self.accounts.of[sender], life.size_units * self.price
            if fee <= min(self.accounts.allowance - account.sponsored, self.balance(self.accounts.sponsor)):
                life.payer, account.sponsored = self.accounts.sponsor, account.sponsored + fee
            self.reached["sponsored fees" if life.payer else "fees beyond an allowance"] += 1
        self.charge_size(life)
        return life

    def charge_size(self, life: Life) -> None:
        sender, fee = life.payer or life.signed.transaction.sender, life.size_units * self.price
        self.charge(life, fee if self.can_pay(sender, fee) else self.balance(sender))

    def use_nonce(self, id: str, sender: str, nonce: int) -> int:
        """Returns the units that this costs."""
        self.nonces[sender, nonce] = id, self.height
        word = (sender, nonce // 256)
        new = nonce >= 256 and word not in self.words
        self.words.add(word)
        return NONCE_WORD_UNITS * new

    def charge(self, life: Life, fee: int) -> None:
        life.paid += fee
        self.credit(life.payer or life.signed.transaction.sender, -fee)
        self.credit(self.setup.genesis.fee_account, fee)

    def end(self, life: Life, outcome: api.Outcome, status: api.TxStatus, check: str) -> None:
        life.ended, life.units = self.height, outcome.units
        if outcome.status != status:
            case = f" ({life.effect.what})" if life.effect else ""
            self.depart(check, outcome.id, f"is {outcome.status}, but by the rules it {status}{case}")
        if int(outcome.fee) != life.paid:
            self.depart("fees_follow_the_price_list", outcome.id, f"paid {outcome.fee}, not {life.paid}")

    def guard(self, transaction: api.Transaction, action: api.Keys | api.Guard) -> bool:
        """Returns whether this change of an account, or this word on one, succeeds."""
        if isinstance(action, api.Keys):
            succeeds = self.accounts.change(transaction, action.change)
            self.reached[f"a member's `{action.change['type']}`"] += succeeds
            return succeeds
        guardian, order = action.motion["guardian"], action.motion["order"]
        threshold = self.books_at(guardian, self.height).register.threshold
        if self.accounts.is_barred(guardian, order):
            return False
        if self.accounts.approve(action.motion, transaction.sender) != threshold:
            return True
        for account in self.accounts.carry_out(guardian, order):
            self.credit(order["to"], self.balance(account))
            self.credit(account, -self.balance(account))
        self.reached[f"a board's `{order['type']}`"] += 1
        return True

    def plain(self, life: Life, outcome: api.Outcome) -> None:
        transaction = life.signed.transaction
        sender, action = transaction.sender, transaction.action
        succeeds = transaction.expires is None or self.time <= transaction.expires
        self.reached["expired transactions"] += not succeeds
        if isinstance(action, api.Transfer):
            affordable = (
                self.can_pay(sender, int(action.amount)) and life.paid == life.size_units * self.price
            )
            self.reached["overdrafts"] += not affordable
            if succeeds := succeeds and affordable:
                self.credit(sender, -int(action.amount))
                self.credit(action.to, int(action.amount))
                self.reached["deposits under a lock"] += self.locked.at(action.to, self.height)
        elif isinstance(action, api.TransferToken):
            has_paid = life.paid == life.size_units * self.price
            succeeds = succeeds and not self.tokens.strands(action)
            succeeds = succeeds and has_paid and self.tokens.transfer(self.height, sender, action)
            self.reached["token transfers" if succeeds else "token transfers that failed"] += 1
            self.reached["token transfers during a payout"] += self.locked.at(action.token, self.height)
        elif isinstance(action, api.Deploy) and action.upgradable:
            self.codes[contract_address(transaction)] = action.code
        elif isinstance(action, api.Cancel):
            used = self.nonces.get((sender, action.nonce))
            if used is None:
                self.charge(life, self.price * self.use_nonce(outcome.id, sender, action.nonce))
                self.turns.cancels[sender] += 1
                self.withdraw_orders(sender)
                self.reached["nonces used up by a cancel"] += 1
            else:
                target = self.lives[used[0]]
                succeeds = target.ended is None or (target.cancelled and target.ended == self.height)
        self.end(
            life, outcome, "succeeded" if succeeds else "failed", "transfers_and_cancels_follow_the_rules"
        )

    def call(self, life: Life, call: api.Call, outcome: api.Outcome) -> None:
        id, transaction, contract = outcome.id, life.signed.transaction, self.contracts[call.contract]
        if life.status == "pending":
            life.reserved = int(call.value) + call.max_units * (self.price + int(call.tip))
            self.credit(transaction.sender, -life.reserved)
            self.tokens.attach(self.height, transaction.sender, call)
            if call.contract in self.roles:
                life.cancels_when_held = self.books_at(call.contract, self.height).cancels
        if outcome.status == "waiting":
            contract.line.setdefault(id, self.is_boards(life, call))
            self.reached["calls that waited"] += life.status == "pending"
            self.reached["longest line"] = max(self.reached["longest line"], len(contract.line))
            return
        if id in self.stopped and outcome.status != "failed":
            self.depart(APPROVALS, id, "went on after a restart that declared a loss")
        life.cancelled = outcome.status == "failed" and (
            (transaction.sender, transaction.nonce) in self.cancels or id in self.stopped
        )
        never_ran = life.cancelled and outcome.units == life.size_units
        if life.started is None and not never_ran:
            self.start(life, call, contract)
        ahead = contract.in_order() if life.cancelled and call.contract in self.roles else []
        had_waited = contract.line.pop(id, None) is not None
        if outcome.status == "running":
            contract.lock = id
        else:
            if life.cancelled and call.contract in self.roles:
                books = self.books_at(call.contract, self.height)
                is_officers = transaction.sender in books.register.officers
                if had_waited:
                    self.reached[f"cancels in line by {'an officer' if is_officers else 'a stranger'}"] += 1
                if contract.lock == id or (had_waited and is_officers):
                    behind = ahead[: ahead.index(id)] if had_waited else None
                    self.count_cancel(call, behind, is_stop=id in self.stopped)
            contract.lock = None if contract.lock == id else contract.lock
            self.land(life, call, outcome)
        self.locked.set(call.contract, self.height, contract.lock is not None)

    def count_cancel(self, call: api.Call, ahead: list[str] | None, *, is_stop: bool) -> None:
        books = self.books_at(call.contract, self.height)
        books = replace(books, cancels=books.cancels + 1)
        if self.has_fifth_rules() and not is_stop:
            args = abi.decode_input(self.interface(call.contract), call.method, call.input)
            action = json.dumps(next(iter(args.values()))) if call.method.startswith("propose") else None
            if call.method.startswith("approve") and args["proposal"] in self.named:
                action = self.named[args["proposal"]].action
            sent = (self.lives[it].signed.transaction for it in ahead or ())
            names = None if ahead is None else frozenset((it.sender, int(it.nonce)) for it in sent)
            books = replace(books, cancelled={**books.cancelled, books.cancels: Cancel(action, names)})
        self.books.set(call.contract, self.height, books)

    def may_sign(self, transaction: api.Transaction, height: int) -> bool:
        """A frozen account allows only the objection of a key that is no party yet."""
        action, parties = transaction.action, self.parties.at(transaction.sender, height)
        objects = isinstance(action, api.Keys) and action.change["type"] == "object"
        is_allowed = not parties or (objects and transaction.key not in parties)
        return is_allowed and transaction.key in self.keys.at(transaction.sender, height)

    def has_fifth_rules(self) -> bool:
        return (self.setup.genesis.rules or 0) >= 5

    def is_boards(self, life: Life, call: api.Call) -> bool:
        return (
            self.contracts[call.contract].has_board
            and life.signed.transaction.sender in self.books_at(call.contract, self.height).register.officers
        )

    def start(self, life: Life, call: api.Call, contract: Contract) -> None:
        id = life.signed.id
        life.started = self.height
        life.contract_balance = self.balance(call.contract) + int(call.value)
        callee = self.contracts[relayed(call.input)[0]] if call.method == "relay" else contract
        if lock := contract.lock or callee.lock:
            self.depart("nothing_runs_under_a_lock", id, f"ran while {lock} held the lock")
        elif call.contract in self.codes:
            self.reached["calls of another contract that waited"] += (
                callee is not contract and life.held < self.height
            )
        elif head := contract.ahead_of(id, contract.line.get(id, self.is_boards(life, call))):
            self.depart("lines_keep_their_order", id, f"ran ahead of {head}")
        if call.method in METHODS:
            life.payout = self.tokens.begin(self.height, call)
        elif call.contract in self.roles:
            books, held_ms = self.books_at(call.contract, self.height), self.blocks[life.held].block.time
            caller, role = life.signed.transaction.sender, self.roles[call.contract][1]
            args = abi.decode_input(self.interface(call.contract), call.method, call.input)
            if basis := args.get("basis"):
                register = self.roles[call.contract][0].register
                first = self.first_revisions.setdefault(register, basis["revision"] - books.register.revision)
                basis = basis | {"revision": basis["revision"] - first}
            before, after = (self.books_at(call.contract, height) for height in (life.held - 1, life.held))
            run = Run(
                role,
                books,
                caller,
                self.height,
                self.time,
                held_ms,
                life.cancels_when_held,
                (before.register, after.register),
                self.halts,
                self.named,
                int(life.signed.transaction.nonce),
                basis,
                any(it.name == "fate" for it in self.interface(call.contract).methods),
                call.contract in self.on_hold,
            )
            life.effect = run.effect(call.method, args)

    def land(self, life: Life, call: api.Call, outcome: api.Outcome) -> None:
        sender, units = life.signed.transaction.sender, outcome.units - life.size_units
        effect, is_probe = life.effect, call.contract not in self.roles
        repeated = effect is not None and effect.what == REPEATED
        first_of_probe = is_probe and self.probes.at(call.contract, self.height)[0] == 0
        cost = None if repeated or first_of_probe else self.costs.get((cost_key(call), UNLIMITED))
        starved = cost is not None and cost > call.max_units
        stopped = life.cancelled or starved
        if call.contract in self.codes:
            (succeeds, check), cost = self.judge_wide(sender, call), None
            succeeds &= not life.is_withdrawn
        elif call.method in METHODS:
            succeeds, check = not stopped and life.payout is not None, TOKENS
            self.tokens.land(self.height, sender, call, life.payout if succeeds else None)
            is_long = life.started is not None and life.started < self.height
            self.reached["long token payouts" + " that failed" * (not succeeds)] += is_long
        elif stopped or not effect:
            succeeds, check = not (stopped or Work.decode(call.input).fails), "calls_match_one_piece"
        else:
            succeeds = outcome.status == "succeeded" if effect.optional else effect.books is not None
            check = effect.check
            self.reached[effect.what] += 1
        if cost is not None and not life.cancelled:
            self.reached["fees compared with a simulation"] += 1
            expected = self.costs.get((cost_key(call), call.max_units)) if starved else cost
            if units != expected:
                text = f"used {units} of {call.max_units} units, and its simulation {expected}"
                self.depart("calls_match_one_piece", outcome.id, text)
        self.reached["calls that ended at an earlier price"] += life.price != self.price
        fee = units * (life.price + int(call.tip))
        life.refund = life.reserved - int(call.value) - fee
        self.credit(sender, life.reserved)
        self.charge(life, fee)
        if succeeds:
            self.credit(sender, -int(call.value))
            self.credit(call.contract, int(call.value))
            for payee, amount in (
                self.run_treasury(life, call, effect) if effect else self.run_probe(life, call)
            ):
                self.credit(call.contract, -amount)
                self.credit(payee, amount)
        if life.status != "pending":
            what = "computations" if life.status == "running" else "released or waiting calls"
            self.reached[f"{what} {'cancelled' if life.cancelled else outcome.status}"] += 1
        self.end(life, outcome, "succeeded" if succeeds else "failed", check)

    def judge_wide(self, sender: str, call: api.Call) -> tuple[bool, str]:
        """Whether a call of a wide probe succeeds, and the check that says so."""
        work = Work.decode(call.input)
        if isinstance(call, api.Upgrade):
            is_due = sender == self.setup.funder and call.replaces == code_hash(self.codes[call.contract])
            return is_due and not work.fails, UPGRADES
        if call.method == "relay":
            return not (work.fails or relayed(call.input)[1].fails or work.rounds > FIRST_RUN_ROUNDS), CALLEES
        return not work.fails and (call.method != "spread" or bool(call.max_memory_mib)), MEMORY

    def work(self, probe: str, work: Work) -> bytes:
        """Returns what the probe then stores."""
        count, digest = self.probes.at(probe, self.height)
        count, digest = count + 1, work.digest(digest, int(self.codes.get(probe, "00")[-2:], 16))
        self.probes.set(probe, self.height, (count, digest))
        self.credit(probe, -2 * work.amount)
        self.credit(work.payee, 2 * work.amount)
        return u64(count) + u64(digest)

    def announce(self, probe: str, id: str, words: list[int]) -> None:
        self.events[probe] += [
            api.LandedEvent(self.height, id, n, u64(it).hex()) for n, it in enumerate(words)
        ]

    def run_probe(self, life: Life, call: api.Call) -> list[tuple[str, int]]:
        if life.payout:
            life.output = life.payout.output
            return []
        work, id = Work.decode(call.input), life.signed.id
        if isinstance(call, api.Upgrade):
            self.codes[call.contract] = call.code
            self.reached["upgrades of a contract"] += 1
        stored = self.work(call.contract, work)
        life.output = (stored + u64(life.started or 0) + u128(life.contract_balance)).hex()
        if call.method == "note":
            self.announce(call.contract, id, [work.tag])
        elif call.method == "spread":
            self.announce(call.contract, id, [work.tag ^ at for at in SPREAD_PAGES])
            self.reached["calls with large memory"] += 1
        elif call.method == "relay":
            callee, its_work = relayed(call.input)
            self.work(callee, its_work)
            self.announce(callee, id, [its_work.tag])
            self.reached["calls of another contract"] += 1
            return [(callee, work.amount)]
        return []

    def run_treasury(self, life: Life, call: api.Call, effect: Effect) -> list[tuple[str, int]]:
        assert effect.books
        if effect.what == "dividends":
            amended = self.books_at(call.contract, self.height).register is not effect.books.register
            self.reached["dividends while the register changed"] += amended
        # The ledger counts cancels, so those made while this call ran outlast its writes.
        now = self.books_at(call.contract, self.height)
        books = replace(effect.books, cancels=now.cancels, cancelled=now.cancelled)
        self.books.set(call.contract, self.height, books)
        if effect.proposal and (output := self.outputs.get(life.signed.id)):
            result = abi.decode_output(self.interface(call.contract), call.method, output)
            if "Pending" in result:
                self.name(life.signed.id, result["Pending"]["proposal"], effect.proposal)
        return effect.credits

    def name(self, id: str, hash: str, proposal: Proposal) -> None:
        """The docs do not say how a proposal is hashed, only that each action has a hash of its own."""
        if self.named.get(hash, proposal).action != proposal.action:
            self.depart(APPROVALS, id, f"gave the hash {hash} to a second action")
        if self.hashes.setdefault(proposal, hash) != hash:
            self.depart(APPROVALS, id, f"gave a second hash, {hash}, to one action")
        self.named[hash] = proposal
