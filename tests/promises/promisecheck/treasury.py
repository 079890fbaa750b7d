"""The treasury's three contracts as `docs/reference/treasury.md` describes them.

Books are never changed, only replaced. So a call is worked out on the books of its start, and takes effect
by being put in their place. Where the docs do not say whether a call that can do nothing is refused, its
effect is `optional`: it may fail, and changes nothing but its own approval if it succeeds.
"""

import json
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field, replace
from functools import cached_property
from typing import Literal

from msgspec.structs import asdict

from .abi import Json, case_of
from .record import Member

Role = Literal["register", "fund", "ballots"]
Halts = tuple[tuple[int, int], ...]
"""The times of the blocks before and after each halt, in order."""
REPEATED, OVER = "repeated order ids", "approvals of what is over"
OTHER_TERMS = "refusals of other terms for a paid id"
APPROVALS = "actions_need_their_approvals"
CHECK_OF: dict[Role, str] = {
    "register": "the_register_changes_as_ordered",
    "fund": "payments_follow_the_register_of_their_start",
    "ballots": "ballots_weigh_each_member_once",
}


@dataclass(frozen=True)
class Register:
    members: Mapping[str, Member]
    officers: tuple[str, ...]
    threshold: int = 1
    retired: frozenset[str] = frozenset()
    revision: int = 0
    term: int = 0
    """How often the officers have changed."""
    changed_ms: int = 0
    appointed_ms: int = 0
    changed: Mapping[str, int] = field(default_factory=dict)
    """The revision that last changed each id."""
    moved: Mapping[str, str] = field(default_factory=dict)
    """Where each retired address's member went."""

    def forward(self, address: str) -> str:
        return self.forward(self.moved[address]) if address in self.moved else address

    @cached_property
    def by_address(self) -> dict[str, Member]:
        return {member.address: member for member in self.members.values()}

    @cached_property
    def total(self) -> int:
        return sum(member.shares for member in self.members.values())

    def summary(self) -> Json:
        return {"members": len(self.members), "total_shares": self.total}

    def dividend(self, amount: int, member: Member) -> int:
        return amount * member.shares // self.total


@dataclass(frozen=True)
class Proposal:
    action: str
    term: int
    revision: int | None
    """Under rules 3: the register that it is for, if it depends on the members."""
    cancels: int | None
    """Its contract's count of cancels after the last that ended such a proposal, if any can."""

    def stands(self, books: "Books") -> bool:
        return (
            self.term == books.register.term
            and self.revision in (None, books.register.revision)
            and self.cancels in (None, books.last_lapse(self.action))
            and not self.is_overtaken(books.register, books.records.get(self, books.register).revision)
        )

    def is_overtaken(self, register: Register, since: int) -> bool:
        """Whether it amends a member who has changed after that revision."""
        changes = json.loads(self.action).get("Amend", [])
        return any(register.changed.get(case_of(change)[1]["id"], 0) > since for change in changes)


@dataclass(frozen=True)
class Cancel:
    """From rules 5 on, a cancel bears only on the action that its call approved."""

    action: str | None
    ahead: frozenset[tuple[str, int]] | None
    """The senders and nonces of the calls that waited ahead of it, unless it was running."""


@dataclass(frozen=True)
class Payment:
    order: Json
    register: Register
    """That of the record date."""
    height: int
    at_start: Register

    @cached_property
    def credits(self) -> list[tuple[str, int]]:
        (kind, terms), amount = case_of(self.order["kind"]), self.order["amount"]
        if kind == "Withdrawal":
            return [(terms["to"], amount)]
        return [
            (
                self.at_start.forward(it.address),
                amount if kind == "Grant" else self.register.dividend(amount, it),
            )
            for it in self.register.members.values()
        ]

    @cached_property
    def shown(self) -> Json:
        shown = {"order": self.order, "paid": sum(paid for _, paid in self.credits), "height": self.height}
        return shown | (self.register.summary() if isinstance(self.order["kind"], str) else {})


@dataclass(frozen=True)
class Ballot:
    question: Json
    register: Register
    votes: Mapping[str, int] = field(default_factory=dict)
    names: Mapping[str, tuple[str, int]] = field(default_factory=dict)
    """The key and the nonce of each member's vote."""
    closed: bool = False
    tally: Json = None

    def is_over(self, held_ms: int, halts: Halts) -> bool:
        deadline = self.question["closes_ms"]
        if deadline is None:
            return self.closed
        for before, after in halts:
            deadline += (after - before) * (before <= deadline < after)
        return bool(held_ms > deadline)

    def shown(self) -> Json:
        return {"question": self.question, "tally": self.tally, **self.register.summary()}


@dataclass(frozen=True)
class Books:
    """One contract's storage. Its `register` is the treasury's as it was when the last call began."""

    register: Register
    approvals: Mapping[Proposal, frozenset[str]] = field(default_factory=dict)
    records: Mapping[Proposal, Register] = field(default_factory=dict)
    """The register at each pending proposal's first approval."""
    payments: Mapping[str, Payment] = field(default_factory=dict)
    ballots: Mapping[str, Ballot] = field(default_factory=dict)
    cancels: int = 0
    cancelled: Mapping[int, Cancel] = field(default_factory=dict)
    """By the count that each has reached."""

    def last_lapse(self, action: str) -> int:
        ending = Cancel(action, None)
        counts = range(self.cancels, 0, -1)
        return next((it for it in counts if self.cancelled.get(it, ending) == ending), 0)


@dataclass(frozen=True)
class Effect:
    check: str
    what: str
    """What kind of case this is, to count how many the run reached."""
    books: Books | None = None
    """None if the call must fail."""
    result: Json = None
    credits: list[tuple[str, int]] = field(default_factory=list)
    optional: bool = False
    proposal: Proposal | None = None


@dataclass(frozen=True)
class Run:
    """One call, on the books and the register of its start."""

    role: Role
    books: Books
    caller: str
    height: int
    time_ms: int
    held_ms: int
    cancels_when_held: int
    registers_when_held: tuple[Register, Register]
    """Before and after the first block that held it."""
    halts: Halts
    named: Mapping[str, Proposal]
    """The proposal that each hash has stood for."""
    nonce: int
    basis: Json
    """The one that the call names, with its revision counted as here. Records of rules 3 have none."""
    has_fifth_modules: bool = True
    """Whether the contracts are later than those of 0.4.0."""
    is_on_hold: bool = False

    def effect(self, method: str, args: Json) -> Effect:
        method = method.removesuffix("_on")
        if method in ("vote", "cast_vote"):
            return self.vote(args["ballot"], args["choice"], args.get("replaces"))
        if self.caller not in self.books.register.officers:
            return Effect(APPROVALS, "refusals of a stranger")
        if method == "tally":
            return self.tally(args["id"])
        if method == "propose":
            return self.approve(self.proposal(next(iter(args.values()))))
        proposal = self.named.get(args["proposal"])
        if proposal is None or proposal not in self.books.approvals:
            return self.in_vain(OVER)
        if proposal.term != self.books.register.term:
            return self.in_vain("approvals from before a change of officers")
        if not proposal.stands(self.books):
            return self.in_vain("approvals of what has lapsed")
        if method == "approve":
            return self.approve(proposal)
        rest = self.books.approvals[proposal] - {self.caller}
        return Effect(APPROVALS, "revocations", self.approved_by(proposal, rest))

    def proposal(self, action: Json) -> Proposal:
        kind, _ = case_of(action["kind"] if self.role == "fund" else action)
        register = self.books.register
        names_revision = not self.basis and kind in ("Dividend", "Grant", "Open", "Amend")
        revision = register.revision if names_revision else None
        cancels = None if kind == "SetOfficers" else self.books.last_lapse(json.dumps(action))
        return Proposal(json.dumps(action), register.term, revision, cancels)

    def lapsed_in_line(self, proposal: Proposal) -> bool:
        """Whether what it depends on has changed since it was signed, or else since a block first held it."""
        if self.basis:
            return (
                self.basis["term"] != proposal.term
                or proposal.is_overtaken(self.books.register, self.basis["revision"])
                or (proposal.cancels is not None and self.follows_a_cancel(proposal))
            )
        register, waited = self.books.register, self.held_ms < self.time_ms
        reads_apart = proposal.revision is not None and self.role != "register"
        changed_ms = max(register.appointed_ms, register.changed_ms * reads_apart)
        cancelled = proposal.cancels not in (None, self.cancels_when_held)
        return cancelled or (waited and self.held_ms <= changed_ms)

    def follows_a_cancel(self, proposal: Proposal) -> bool:
        since = map(self.books.cancelled.get, range(self.basis["cancels"] + 1, self.books.cancels + 1))
        own = (self.caller, self.nonce)
        return any(not it or (it.action == proposal.action and own not in (it.ahead or ())) for it in since)

    def is_signed_too_early(self, action: Json, record: Register) -> bool:
        kind, _ = case_of(action["kind"] if self.role == "fund" else action)
        has_record_date = self.has_fifth_modules and kind in ("Dividend", "Grant", "Open")
        return bool(has_record_date and self.basis and self.basis["revision"] < record.revision)

    def in_vain(self, what: str) -> Effect:
        return Effect(APPROVALS, what, self.books, {"AlreadyDone": {}}, optional=True)

    def refuse(self, what: str) -> Effect:
        return Effect(CHECK_OF[self.role], what)

    def done(self, what: str, books: Books, result: Json) -> Effect:
        return Effect(CHECK_OF[self.role], what, books, result)

    def approved_by(self, proposal: Proposal, officers: frozenset[str]) -> Books:
        approvals = {key: by for key, by in {**self.books.approvals, proposal: officers}.items() if by}
        records = {**self.books.records, proposal: self.record(proposal)}
        return replace(self.books, approvals=approvals, records={key: records[key] for key in approvals})

    def record(self, proposal: Proposal) -> Register:
        present = self.books.register
        if self.has_fifth_modules and self.role != "register":
            lapsed = (it for it in self.books.records if replace(it, cancels=proposal.cancels) == proposal)
            return self.books.records.get(next(lapsed, proposal), present)
        return self.books.records.get(proposal, present) if proposal.stands(self.books) else present

    def approve(self, proposal: Proposal) -> Effect:
        earlier = self.books.approvals.get(proposal) if proposal.stands(self.books) else None
        earlier = earlier or frozenset()
        officers, threshold = earlier | {self.caller}, self.books.register.threshold
        acts: dict[Role, Callable[[Books, Json, Register], Effect]] = {
            "register": self.amend,
            "fund": self.pay,
            "ballots": self.put,
        }
        action, record = json.loads(proposal.action), self.record(proposal)
        taken = acts[self.role](self.approved_by(proposal, frozenset()), action, record)
        if self.is_on_hold and taken.what != REPEATED:
            return self.refuse("refusals on hold")
        if self.lapsed_in_line(proposal) and taken.what not in (REPEATED, OTHER_TERMS, OVER):
            return Effect(APPROVALS, "approvals that lapsed in line")
        if self.is_signed_too_early(action, record) and taken.what not in (REPEATED, OTHER_TERMS, OVER):
            return Effect(APPROVALS, "approvals that were signed before their record date")
        if len(officers) >= threshold or taken.what in (REPEATED, OTHER_TERMS, OVER):
            return taken
        what = "approvals given twice" if officers == earlier else "approvals short of the threshold"
        return Effect(
            APPROVALS,
            what if taken.books else taken.what,
            self.approved_by(proposal, officers),
            {"Pending": {"approvals": len(officers), "threshold": threshold}},
            optional=taken.books is None or taken.optional or officers == earlier,
            proposal=proposal,
        )

    def amend(self, books: Books, action: Json, _: Register) -> Effect:
        (kind, terms), register = case_of(action), books.register
        if kind == "SetOfficers":
            officers, threshold = tuple(terms["addresses"]), terms["threshold"]
            register = replace(register, officers=officers, threshold=threshold, term=register.term + 1)
            register = replace(register, appointed_ms=self.time_ms)
            return self.done("changes of officers", replace(books, register=register), {"Done": {}})
        members, retired = dict(register.members), set(register.retired)
        changed, moved = dict(register.changed), dict(register.moved)
        for change, to in map(case_of, terms):
            old = members.pop(to["id"], None)
            taken = retired | {member.address for member in members.values()}
            if to.get("address") in taken or (old is None) != (change == "Add"):
                return self.refuse("refusals of an amendment")
            if change == "Move" and old:
                retired.add(old.address)
                moved[old.address] = to["address"]
            changed[to["id"]] = register.revision + 1
            if change != "Remove":
                members[to["id"]] = Member(**(asdict(old) if old else {}) | to)
        register = replace(
            register, members=members, retired=frozenset(retired), revision=register.revision + 1
        )
        register = replace(register, changed_ms=self.time_ms, changed=changed, moved=moved)
        return self.done("amendments", replace(books, register=register), {"Done": register.summary()})

    def pay(self, books: Books, order: Json, record: Register) -> Effect:
        if earlier := books.payments.get(order["id"]):
            if earlier.order != order:
                return self.refuse(OTHER_TERMS)
            return self.done(REPEATED, self.books, {"AlreadyDone": earlier.shown})
        payment = Payment(order, record, self.height, books.register)
        books = replace(books, payments={**books.payments, order["id"]: payment})
        paid = self.done(f"{case_of(order['kind'])[0].lower()}s", books, {"Done": payment.shown})
        return replace(paid, credits=payment.credits)

    def keep(self, what: str, books: Books, id: str, ballot: Ballot, result: Json) -> Effect:
        return self.done(what, replace(books, ballots={**books.ballots, id: ballot}), result)

    def put(self, books: Books, action: Json, record: Register) -> Effect:
        kind, terms = case_of(action)
        ballot = books.ballots.get(terms["id"])
        if kind == "Open" and not ballot:
            ballot = Ballot(terms["question"], record)
            if ballot.is_over(self.held_ms, self.halts):
                return self.refuse("refusals to open a ballot too late")
            opened = self.keep("ballots", books, terms["id"], ballot, {"Done": ballot.shown()})
            # The docs do not say what happens if the deadline passed while the call waited.
            return replace(opened, optional=ballot.is_over(self.time_ms + 1, ()))
        if not ballot or (ballot.question["closes_ms"] and not ballot.is_over(self.held_ms, self.halts)):
            return self.refuse("refusals to close a ballot early")
        if kind == "Open" or ballot.is_over(self.held_ms, self.halts):
            return self.in_vain(OVER)
        ballot = replace(ballot, closed=True)
        return self.keep("closings", books, terms["id"], ballot, {"Done": {"closed": True}})

    def vote(self, id: str, choice: int, replaces: list[int] | None) -> Effect:
        ballot, now = self.books.ballots.get(id), self.books.register
        if not ballot or choice >= len(ballot.question["choices"]):
            return self.refuse("refusals of a vote for nothing")
        if ballot.is_over(self.held_ms, self.halts):
            return self.refuse("refusals of a late vote")
        # Up to 0.4.0, a vote that waited past its block counted as held before every move of that block.
        when_held = self.registers_when_held[self.has_fifth_modules :]
        since_held = (*when_held, now) if self.held_ms < self.time_ms else (now,)
        keys = next((it for it in reversed(since_held) if self.caller not in it.retired), None)
        if not keys:
            return self.refuse("refusals of a retired key")
        member = keys.by_address.get(self.caller) or ballot.register.by_address.get(self.caller)
        if not member or member.id not in ballot.register.members:
            return self.refuse("refusals of a vote without shares")
        key, nonce = ballot.names.get(member.id, (None, None))
        if key == self.caller and replaces is not None and nonce not in replaces:
            return self.refuse("refusals of a vote that another has passed")
        ballot = replace(ballot, names={**ballot.names, member.id: (self.caller, self.nonce)})
        what = "changed votes" if member.id in ballot.votes else "votes"
        if now.members.get(member.id) != ballot.register.members[member.id]:
            what = "votes of members amended since"
        if ballot.is_over(self.time_ms, self.halts):
            what = "votes that waited past the deadline"
        return self.keep(
            what, self.books, id, replace(ballot, votes={**ballot.votes, member.id: choice}), None
        )

    def tally(self, id: str) -> Effect:
        ballot = self.books.ballots.get(id)
        if not ballot or not ballot.is_over(self.held_ms, self.halts):
            return self.refuse("refusals of an early tally")
        if ballot.tally is None and self.books.cancels != self.cancels_when_held:
            return self.refuse("tallies that lapsed with a cancel")
        sides = [
            [ballot.register.members[voter].shares for voter, chosen in ballot.votes.items() if chosen == n]
            for n in range(len(ballot.question["choices"]))
        ]
        tally = {"shares": list(map(sum, sides)), "voters": list(map(len, sides))}
        counted = self.keep("tallies", self.books, id, replace(ballot, tally=tally), tally)
        return replace(counted, optional=ballot.tally is not None)


def view(books: Books, method: str, args: Json) -> Json:
    """The fields of a view's result that the docs fix. Members are asked for by id."""
    register = books.register
    match method:
        case "summary":
            return register.summary()
        case "officers":
            return {"addresses": sorted(register.officers), "threshold": register.threshold}
        case "member":
            member = register.members.get(args["who"]["Id"])
            return member and asdict(member)
        case "payment":
            payment = books.payments.get(args["id"])
            return payment and payment.shown
        case "ballot":
            ballot = books.ballots.get(args["id"])
            return ballot and ballot.shown()
        case "standing":
            ballot, id = books.ballots[args["ballot"]], args["who"]["Id"]
            member = ballot.register.members.get(id)
            return member and {"member": {"id": id, "shares": member.shares}, "choice": ballot.votes.get(id)}
    raise ValueError(f"no model of the view {method}")
