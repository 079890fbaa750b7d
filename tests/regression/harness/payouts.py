"""Payouts that take several steps, from their proposal to the bank's returns. Anything may come between."""

import csv
import io
import json
import random
from collections import Counter
from collections.abc import Mapping
from dataclasses import dataclass, field
from decimal import Decimal
from pathlib import Path

from harness.addresses import someone
from harness.banks import AmericanBank, Bank, Credit, Letter
from harness.mishaps import Words
from harness.net import Net
from harness.office import FaultError
from harness.people import COIN, Person
from harness.stories import Story

Dues = list[tuple[Person, int]]


@dataclass(eq=False)
class Payout:
    id: str
    dues: Dues
    words: Words
    """What proposes it in coins."""
    of: "Payout | None" = None
    """The payout whose returns it pays."""
    accounts: dict[Person, str] = field(default_factory=dict)
    """Where the bank is to pay its part."""

    def by_bank(self) -> int:
        return sum(coins for person, coins in self.dues if person in self.accounts)


Pending = tuple[Payout, str, Path]
"""A payout, its proposal and its proposer."""


@dataclass
class Decided:
    """What the office has put on the chain, and so what a restore can lose."""

    paid: list[Payout] = field(default_factory=list)
    pending: list[Pending] = field(default_factory=list)
    pots: dict[str, int] = field(default_factory=dict)

    def has(self, id: str) -> bool:
        return any(it.id == id for it in [*self.paid, *(it[0] for it in self.pending)])


def without_zeros(figures: Mapping[str, float]) -> dict[str, float]:
    return {name: figure for name, figure in figures.items() if figure}


class Payouts(Story):
    def __init__(self, net: Net, seed: int, *, has_board: bool, is_calm: bool) -> None:
        self.bank, self.currency = (AmericanBank(), "USD") if seed & 2 else (Bank(), "EUR")
        super().__init__(net, seed, has_board=has_board, is_calm=is_calm)
        # The bank draws from numbers of its own.
        self.whims = random.Random(seed)
        self.decided, self.folder = Decided(), self.terminal.shared
        self.accounts, self.owners = dict[Person, str](), dict[str, Person]()
        self.written, self.sent, self.returns = list[Payout](), dict[str, bytes](), list[Payout]()
        self.issuer = someone(f"issuer {seed}")
        for person in self.rng.sample(self.truth.people, 3):
            self.open_an_account(person)

    def save(self, text: str) -> Path:
        (file := self.folder / f"{next(self.serials)}.txt").write_text(text)
        return file

    def open_an_account(self, person: Person | None = None) -> None:
        person, account = person or self.rng.choice(self.truth.people), self.bank.account(next(self.serials))
        self.accounts[person], self.owners[account] = account, person

    def close_an_account(self) -> None:
        """Its holder does not tell the office."""
        self.bank.closed.add(self.rng.choice(list(self.accounts.values())))

    def approved(self) -> dict[Person, str]:
        return {person: account for it in self.decided.paid for person, account in it.accounts.items()}

    def counts(self, payout: Payout) -> Words:
        """By the members' own forms."""
        approved = self.approved()
        new = sum(it not in approved for it in payout.accounts)
        changed = sum(approved.get(it, account) != account for it, account in payout.accounts.items())
        return ("--new", new, "--changed", changed) if payout.accounts else ()

    def proposing(self, payout: Payout, accounts: dict[Person, str]) -> Words:
        rows = "".join(f"{it.id},Zoë Obi,{self.bank.cells(account)}\n" for it, account in accounts.items())
        details = ("--bank", self.save(f"{self.bank.headings}\n{rows}"), "--bank-rows", len(accounts))
        bank = (*details, *self.bank.payer, "--file-rows", 2, *self.counts(payout))
        words = (*payout.words, "--id", payout.id, *bank * bool(payout.accounts))
        has_ids = payout.accounts or payout.words[1] == "pay"
        return (*words, "--latest-holders") if has_ids and self.has_swapped_ids else words

    def plan(self, *, by_bank: bool) -> Payout:
        """A dividend with withholding, or a list."""
        if self.rng.random() < 0.6:
            dues = [(it, 3 * it.shares) for it in self.truth.members()]
            words = self.words("dividend", 4 * self.truth.shares(), "--withhold", 25)
        else:
            dues = [(it, self.amount()) for it in self.rng.sample(self.truth.people, 3)]
            file = self.save("member,amount\n" + "".join(f"{it.id},{coins}\n" for it, coins in dues))
            words = self.words("pay", file, "--rows", 3, "--total", sum(it[1] for it in dues))
        return self.addressed(Payout(f"p{next(self.serials)}", dues, words), by_bank=by_bank)

    def addressed(self, payout: Payout, *, by_bank: bool) -> Payout:
        accounts = {it: self.accounts[it] for it, _ in payout.dues if by_bank and it in self.accounts}
        return Payout(payout.id, payout.dues, payout.words, payout.of, accounts)

    def propose(self, payout: Payout) -> None:
        officer, words = self.rng.choice(self.officers), self.proposing(payout, self.accounts)
        if not self.is_calm and self.rng.random() < 0.3:
            self.terminal.hold(officer, *words, passes=self.rng.randrange(1, 4))
        said = self.do(officer, ("--json", *words))
        if self.threshold == 1:
            self.land(payout)
        else:
            self.decided.pending.append((payout, json.loads(said)["proposal"], officer))

    def land(self, payout: Payout) -> None:
        for person, coins in payout.dues:
            self.truth.pay(person, coins * (person not in payout.accounts))
        self.decided.paid.append(payout)
        self.terminal.counts["by bank" if payout.accounts else "in coins"] += 1
        pots = self.decided.pots
        if payout.accounts:
            pots[payout.id] = payout.by_bank()
        if payout.of:
            pots[payout.of.id] = max(0, pots[payout.of.id] - sum(it[1] for it in payout.dues))

    def propose_in_coins(self) -> None:
        self.propose(self.plan(by_bank=False))

    def propose_by_bank(self) -> None:
        self.propose(self.plan(by_bank=True))

    def give_up_a_proposal(self) -> None:
        """Its command dies before its rows are all there."""
        self.terminal.hold(self.officers[0], *self.proposing(self.plan(by_bank=True), self.accounts))

    def approve(self, chosen: Pending | None = None) -> None:
        if pending := self.decided.pending:
            payout, proposal, proposer = chosen = chosen or self.rng.choice(pending)
            pending.remove(chosen)
            officer = self.rng.choice([it for it in self.officers if it != proposer])
            self.do(officer, self.words("approve", proposal, *self.counts(payout)))
            self.land(payout)

    def put_in_a_thiefs_account(self) -> None:
        """The keeper of the details does that in a row which nobody expects to change."""
        payout, approved = self.plan(by_bank=True), self.approved()
        for victim in [it for it, account in payout.accounts.items() if approved.get(it) == account][:1]:
            words = self.proposing(payout, self.accounts | {victim: self.bank.account(999_999)})
            self.terminal.counts["thefts"] += 1
            if "you stated --new" not in self.terminal.run(self.officers[0], *words).stderr:
                raise FaultError("a thief's account was not noticed")

    def write_files(self, payout: Payout) -> list[Path]:
        """Gives those that the bank has not had. The others must be what they were."""
        out = self.folder / str(self.rng.randrange(2))
        words = self.words("bank files", "--id", payout.id, "--out", out)
        if not self.is_calm and self.rng.random() < 0.3:
            self.terminal.interrupt(self.officers[0], *words)
        said = json.loads(self.must(self.rng.choice(self.officers), "--json", *words))
        files = [Path(it["path"]) for it in said["files"] if it["path"]]
        self.written += [payout] * (payout not in self.written)
        if any(self.sent.get(it.name, it.read_bytes()) != it.read_bytes() for it in files):
            raise FaultError("a file has other bytes than it had")
        return [it for it in files if it.name not in self.sent]

    def send_files(self, payout: Payout | None = None) -> None:
        """Unless a payout is named, some of its files may wait for another day."""
        banked = [it for it in self.decided.paid if it.accounts]
        if chosen := payout or (banked and self.rng.choice(banked[-2:])):
            for file in self.write_files(chosen):
                if payout or self.rng.random() < 0.8:
                    self.upload(chosen, file)

    def upload(self, payout: Payout, file: Path) -> None:
        letter, self.sent[file.name] = self.bank.read(file), file.read_bytes()
        meant = {(payout.accounts.get(person), Decimal(coins)) for person, coins in payout.dues}
        if strays := [it for it in letter.credits if (it.account, it.amount) not in meant]:
            raise FaultError(f"{file.name} pays what nobody meant: {strays}")
        self.terminal.counts["files"] += 1
        if self.rng.random() < 0.25:
            file.unlink()
            report = self.rng.choice([self.bank.rejection(letter), None])
            words = ("--report", self.save(report)) if report else ("--rejected", file)
            self.hear(payout, letter.credits, words)
            return
        if returned := self.bank.pay(letter):
            self.hear(payout, returned, self.naming(payout, letter, returned))
        if not self.is_calm:
            for it in [it for it in letter.credits if it not in returned][:1]:
                self.hear_a_false_alarm(payout, self.bank.false_alarms(letter, it))

    def some_report(self, reports: dict[str, str]) -> Path:
        kind = self.whims.choice(list(reports))
        self.terminal.counts[kind] += 1
        return self.save(reports[kind])

    def hear_a_false_alarm(self, payout: Payout, reports: dict[str, str]) -> None:
        """The officers give the command this report as any other. Nobody's coins may change."""
        words = self.words(
            "bank return", "--of", payout.id, "--report", self.some_report(reports), *self.name()
        )
        for officer in self.officers[: self.threshold]:
            self.terminal.run(officer, *words)

    def naming(self, payout: Payout, letter: Letter, returned: list[Credit]) -> Words:
        """The treasurer relies on an odd report unless the command says that it holds something back."""
        is_reported = self.rng.random() < 0.6
        if not self.is_calm and self.whims.random() < 0.6:
            report = ("--report", self.some_report(self.bank.odd_reports(letter, returned)))
            words = self.words("bank return", "--of", payout.id, *report, "--id", "trial", "--dry-run")
            trial = self.terminal.run(self.officers[0], *words)
            if not trial.returncode:
                return report
            if "held back" not in trial.stderr:
                raise FaultError("an unpaid payment was not named to the treasurer")
        elif is_reported:
            return "--report", self.save(self.bank.report(letter, returned))
        file = self.save("reference\n" + "".join(f"{it.reference}\n" for it in returned))
        return "--references", file, "--rows", len(returned), "--total", sum(it.amount for it in returned)

    def hear(self, payout: Payout, returned: list[Credit], words: Words) -> None:
        dues = [(self.owners[it.account], int(it.amount)) for it in returned]
        words = self.words("bank return", "--of", payout.id, *words)
        self.returns.append(Payout(f"r{next(self.serials)}", dues, words, payout))
        self.terminal.counts["returns"] += 1

    def open_returns(self) -> list[Payout]:
        return [it for it in self.returns if not self.decided.has(it.id)]

    def deal_with_returns(self, *, may_use_the_bank: bool = True) -> None:
        for returns in self.open_returns()[:2]:
            for person, _ in returns.dues:
                if self.accounts[person] in self.bank.closed:
                    self.open_an_account(person)
            self.propose(self.addressed(returns, by_bank=may_use_the_bank and self.rng.random() < 0.5))

    def hear_of_returns_again(self) -> None:
        """It may be refused. If it is not, it must do no harm."""
        if done := [it for it in self.decided.paid if it.of]:
            words = (*self.rng.choice(done).words, *self.name())
            for officer in self.officers[: self.threshold]:
                self.terminal.run(officer, *words)

    def settle(self) -> None:
        """Returns that are proposed already count on their pot."""
        waiting = [it[0].of.id for it in self.decided.pending if it[0].of]
        if full := [id for id, coins in self.decided.pots.items() if coins and id not in waiting]:
            coins, self.decided.pots[full[0]] = self.decided.pots[full[0]], 0
            self.decide(self.words("withdraw", self.issuer, coins, "--from", full[0], *self.name()))

    def dues(self) -> Counter[Person]:
        dues = Counter[Person]()
        for payout in self.decided.paid:
            dues.update({} if payout.of else dict(payout.dues))
        return dues

    def cents_owed(self) -> Counter[Person]:
        """Each person's due, less the coins that they were given and what is in their bank accounts."""
        owed = Counter({person: 100 * coins for person, coins in self.dues().items()})
        for payout in self.decided.paid:
            owed.subtract({it: 100 * coins for it, coins in payout.dues if it not in payout.accounts})
        for account, cents in self.bank.balances.items():
            owed[self.owners[account]] -= cents
        return owed

    def check(self) -> None:
        super().check()
        if excess := {it.id: -cents for it, cents in self.cents_owed().items() if cents < 0}:
            raise FaultError(f"members have more cents than their due: {excess}")
        shown = self.set_up(*self.words("show")).get("bank_pots", {})
        pots = {id: int(units) / COIN for id, units in shown.items()}
        if without_zeros(pots) != without_zeros(self.decided.pots):
            raise FaultError(f"the pots hold {pots}, not {self.decided.pots}")

    def end(self) -> None:
        while self.decided.pending:
            self.approve()
        for payout in [it for it in self.decided.paid if it.accounts]:
            self.send_files(payout)
        while self.open_returns() or self.decided.pending:
            self.deal_with_returns(may_use_the_bank=False)
            self.approve()
        super().end()
        if lacking := {it.id: cents for it, cents in self.cents_owed().items() if cents}:
            raise FaultError(f"members lack cents of their due: {lacking}")
        rows = csv.DictReader(io.StringIO(self.must(self.founder, *self.words("totals"))))
        totals = without_zeros({it["number"]: float(it["paid"]) for it in rows})
        dues = {
            self.set_up(*self.words("statement", it.id))["number"]: due for it, due in self.dues().items()
        }
        if totals != dues:
            raise FaultError(f"the totals are {totals}, not {dues}")
