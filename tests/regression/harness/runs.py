"""Cash-outs that a bank pays or returns, and the runs in which it gets them."""

import csv
import io
import json
from collections import Counter
from dataclasses import dataclass
from decimal import Decimal

from harness.banks import Bank
from harness.mishaps import Words
from harness.net import Net
from harness.office import FaultError
from harness.payouts import Payouts
from harness.people import Person, Request


@dataclass
class Run:
    id: str
    paid: list[Request]
    returned: list[Request]


class Runs(Payouts):
    def __init__(self, net: Net, seed: int, *, has_board: bool, is_calm: bool) -> None:
        super().__init__(net, seed, has_board=has_board, is_calm=is_calm)
        self.euro_bank, self.runs, self.refunded = Bank(), list[Run](), list[Request]()

    def iban(self, person: Person) -> str:
        return self.euro_bank.account(self.truth.people.index(person))

    def references(self) -> dict[int, str]:
        """By the request's coins, since no two are alike."""
        rows = csv.DictReader(io.StringIO(self.must(self.founder, *self.words("bank list"))))
        return {int(Decimal(it["amount"])): it["reference"] for it in rows}

    def refund(self) -> None:
        self.refunded += self.truth.requests[:1]
        super().refund()

    def exporting(self, id: str, named: list[Request]) -> Words:
        """The `named` requests have rows of their own, by their references."""
        rows = [(it.id, it) for it in self.truth.people] + [(it.reference, it.person) for it in named]
        text = "".join(f"{id},Person {self.iban(person)[-2:]},{self.iban(person)}\n" for id, person in rows)
        (details := self.folder / "details.csv").write_text(f"{Bank.headings}\n{text}")
        return self.words("bank export", details, "--id", id, *Bank.payer, "--out", self.folder / f"{id}.xml")

    def export_a_run(self) -> None:
        """It may ask who is meant if ids have changed. The bank returns some payments."""
        self.cash_out()
        id, officer, requests = f"run-{next(self.serials)}", self.officers[0], self.truth.requests
        plan = self.terminal.run(officer, "--json", *(words := self.exporting(id, [])), "--dry-run")
        if "reference in place of the id" in plan.stderr + plan.stdout:
            plan = self.terminal.run(officer, "--json", *(words := self.exporting(id, requests)), "--dry-run")
        if plan.returncode:
            raise FaultError("a sound run was refused")
        code = json.loads(plan.stdout).get("new_payees", {}).get("code")
        words, file = (*words, "--new-payees", code) if code else words, self.folder / f"{id}.xml"
        if not self.is_calm:
            self.terminal.stumble(officer, *words)
        if not file.exists():
            self.must(officer, *words)
        letter, self.truth.requests = self.euro_bank.read(file), []
        returned = [it for it in requests if self.rng.random() < 0.3]
        letter.credits = [it for it in letter.credits if it.amount not in [it.coins for it in returned]]
        self.euro_bank.pay(letter)
        self.runs.append(Run(id, [it for it in requests if it not in returned], returned))
        self.credit(returned)
        self.terminal.counts["runs"] += 1

    def credit(self, returned: list[Request]) -> None:
        for it in returned:
            self.truth.pay(it.person, it.coins)
            self.decide(self.words("bank return", self.references()[it.coins], *self.name()))

    def export_again(self, lost: list[Run]) -> list[Request]:
        """After a restore. A member whom it names as having both the money and the coins gives those back.

        It gives the requests whose return must be credited again.
        """
        returned = list[Request]()
        for run in lost:
            waiting, words = self.truth.requests, self.exporting(run.id, [])
            (self.folder / f"{run.id}.xml").unlink(missing_ok=True)
            named = json.loads(self.do(self.officers[0], ("--json", *words)))["lost_requests"]
            if len(named) != sum(it not in waiting for it in run.paid + run.returned):
                raise FaultError(f"{named} are not the lost requests of {run}")
            if (self.folder / f"{run.id}.xml").exists():
                raise FaultError("a run that the bank has had was written again")
            self.truth.requests = [it for it in waiting if it not in run.paid + run.returned]
            returned += [it for it in run.returned if it in waiting]
            for it in [it for it in run.paid if it not in waiting]:
                self.truth.pay(it.person, -it.coins)
                back = ("transfer", self.treasury, it.coins, *self.name(), *it.person.key.options)
                self.must(it.person.key.file, *back)
            self.terminal.counts["runs put back"] += 1
        return returned

    def refund_again(self) -> None:
        """Putting a run back has cancelled those that lie among its own."""
        rows = csv.DictReader(io.StringIO(self.must(self.founder, *self.words("bank list"))))
        cancelled = [int(Decimal(it["amount"])) for it in rows if it["stage"] == "cancelled"]
        for it in [it for it in self.truth.requests if it in self.refunded]:
            self.truth.requests.remove(it)
            self.truth.pay(it.person, it.coins)
            if it.coins not in cancelled:
                self.must(self.officers[0], *self.words("cash-out", "--cancel", it.reference))

    def check(self) -> None:
        super().check()
        due = Counter[str]()
        for it in [it for run in self.runs for it in run.paid]:
            due[self.iban(it.person)] += 100 * it.coins
        if due != self.euro_bank.balances:
            raise FaultError(f"cash-outs have paid {self.euro_bank.balances} cents, not {due}")
