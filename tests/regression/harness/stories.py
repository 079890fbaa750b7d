"""The events of a cooperative's life. Each changes the truth, and runs the commands that the manual gives."""

import functools
import json
import re
import subprocess
from collections.abc import Callable
from pathlib import Path

from harness.addresses import sheet, someone
from harness.case import WORK
from harness.mishaps import Words
from harness.net import Net
from harness.office import FaultError, Office
from harness.people import COIN, Key, Person, Request


@functools.cache
def has_readmit(binary: Path) -> bool:
    return "readmit" in subprocess.getoutput(f"{binary} treasury --help")


class Story(Office):
    def __init__(self, net: Net, seed: int, *, has_board: bool, is_calm: bool) -> None:
        super().__init__(net, seed, has_board=has_board, is_calm=is_calm)
        self.has_misplaced_a_key, self.stolen, self.wrongly_retired = False, list[Key](), set[str]()
        self.has_swapped_ids = False

    def states_changes(self) -> bool:
        """Release 0.5.0 has only `move` and sheets for the changes of an id or an address."""
        return has_readmit(self.net.binary)

    def begin(self, modules: list[Path]) -> None:
        self.modules = modules
        self.contract = self.set_up("contract", "deploy", modules[0], "--upgradable")["contract"]

    def member(self) -> Person:
        return self.rng.choice(self.truth.members())

    def amount(self) -> int:
        """No two are alike, so none may be taken for a repeat."""
        return next(self.serials)

    def importing(self, file: Path | None = None, leaving: int = 0) -> Words:
        words = self.words("import", file or sheet(self.truth.rows()), *self.totals(), "--yes")
        return (*words, "--leaving", leaving) if leaving and self.states_changes() else words

    def moving(self, verb: str, person: Person, address: str) -> Words:
        return self.words(verb if self.states_changes() else "move", person.id, address)

    def put_right(self, person: Person) -> None:
        """Only of a key that it has once called lost may the office be asked whether it is."""
        answer = ("--not-lost",) * (person.key.address in self.wrongly_retired)
        self.decide((*self.moving("correct", person, person.key.address), *answer))

    def pay_a_dividend(self) -> None:
        for it in self.truth.members():
            self.truth.pay(it, it.shares)
        self.decide(self.words("dividend", self.truth.shares(), *self.name()))

    def pay_a_list(self) -> None:
        rows = [(it, self.amount()) for it in self.rng.sample(self.truth.people, 2)]
        file = WORK / f"list-{self.seed}.csv"
        file.write_text("member,amount\n" + "".join(f"{it.id},{coins}\n" for it, coins in rows))
        for row in rows:
            self.truth.pay(*row)
        self.decide(self.words("pay", file, *self.name(), "--rows", 2, "--total", sum(it[1] for it in rows)))

    def withdraw(self) -> None:
        person, coins = self.member(), self.amount()
        self.truth.pay(person, coins)
        self.decide(self.words("withdraw", person.key.address, coins, *self.name()))

    def transfer_without_a_name(self) -> None:
        """A second try may be refused, if it says under which name the first can be finished."""
        (payer, payee), coins = self.rng.sample(self.truth.people, 2), self.amount()
        self.truth.pay(payer, -coins)
        self.truth.pay(payee, coins)
        words = ("transfer", payee.key.address, coins, *payer.key.options)
        if copy := None if self.is_calm else self.terminal.hold(payer.key.file, *words):
            if self.rng.random() < 0.5:
                self.terminal.release(copy)
            if self.rng.random() < 0.5:
                self.terminal.change_machine()
        done = self.terminal.run(payer.key.file, *words)
        if done.returncode:
            if not copy or not (name := re.search(r"--id (payment-\w+)", done.stderr)):
                raise FaultError("a sound transfer was refused")
            self.must(payer.key.file, *words, "--id", name[1])

    def cash_out(self, person: Person | None = None) -> None:
        person, coins = person or self.rng.choice(self.truth.people), self.amount()
        self.truth.pay(person, -coins)
        self.do(person.key.file, self.words("cash-out", coins, *self.name(), *person.key.options))
        reference = self.must(self.founder, *self.words("bank list")).splitlines()[-1].split(",")[0]
        self.truth.requests.append(Request(reference, person, person.key.address, coins))

    def refund(self) -> None:
        """Only after a key was in a wrong row may the office be asked whose it was."""
        if not self.truth.requests:
            return
        request, officer = self.truth.requests.pop(0), self.rng.choice(self.officers)
        self.truth.pay(request.person, request.coins)
        words = self.words("cash-out", "--cancel", request.reference)
        done = self.terminal.run(officer, *words)
        if done.returncode and self.has_misplaced_a_key and "--lost" in done.stderr:
            self.decide(self.words("rekey", "--lost", request.person.id, request.paid_from))
            self.must(officer, *words)
        elif done.returncode:
            raise FaultError("a sound refund was refused")

    def lose_a_key(self, person: Person | None = None) -> None:
        person = person or self.member()
        self.stolen.append(person.key)
        person.key = self.new_key()
        self.decide(self.moving("rekey", person, person.key.address))

    def change_an_id(self) -> None:
        person = self.member()
        old, person.id = person.id, str(2000 + next(self.serials))
        self.decide(self.words("rename", old, person.id) if self.states_changes() else self.importing())

    def buy_shares(self) -> None:
        self.member().shares += 1
        self.decide(self.importing())

    def leaver(self, person: Person) -> str:
        """An id that two members have had does not say who is meant."""
        return person.key.address if self.has_swapped_ids else person.id

    def leave_or_return(self) -> None:
        person = next((it for it in self.truth.people if not it.is_member), None) or self.member()
        person.is_member = not person.is_member
        if person.is_member and self.states_changes():
            self.decide(self.words("readmit", self.leaver(person), "--shares", person.shares))
        else:
            self.decide(self.importing(leaving=int(not person.is_member)))

    def allowing(self) -> Words:
        """A few amounts, so that an earlier one comes back."""
        path = f"/v1/guardians/{self.register}"
        shown = {it: f'"allowance": "{it * COIN}"' for it in (1, 2, 3)}
        coins = self.rng.choice([it for it in shown if shown[it] != self.truth.words.get(path)])
        self.truth.words[path] = shown[coins]
        return self.words("allowance", coins)

    def set_the_allowance(self) -> None:
        self.decide(self.allowing())

    def replacing(self) -> Words:
        """The new key waits out its delay until the story is over."""
        key = self.truth.words[f"/v1/accounts/{self.account}/keys"] = someone(str(self.amount()))
        return self.words("replace-key", self.account, key)

    def replace_a_key(self) -> None:
        self.decide(self.replacing())

    def upgrade(self) -> None:
        module = self.rng.choice(self.modules)
        self.truth.words[f"/v1/contracts/{self.contract}"] = module.stem
        self.do(self.founder, ("contract", "upgrade", self.contract, module))

    def regret_a_withdrawal(self) -> None:
        self.regret(self.words("withdraw", self.member().key.address, self.amount(), *self.name()))

    def regret_an_allowance(self) -> None:
        self.regret(self.words("allowance", 500), self.allowing() if self.rng.random() < 0.7 else ())

    def regret_a_replacement(self) -> None:
        self.regret(self.words("replace-key", self.account, someone("a stranger")), self.replacing())

    def regret_an_address(self) -> None:
        person, correction = self.member(), Words()
        mistake = self.moving(self.rng.choice(["rekey", "correct"]), person, someone(str(self.amount())))
        if self.rng.random() < 0.7:
            person.key = self.new_key()
            correction = self.moving("rekey", person, person.key.address)
        self.regret(mistake, correction)

    def regret_an_upgrade(self) -> None:
        """The first try is held. A second may succeed, and the owner then asks for the old code."""
        path = f"/v1/contracts/{self.contract}"
        self.truth.words.setdefault(path, self.modules[0].stem)
        old, new = sorted(self.modules, key=lambda it: it.stem != self.truth.words[path])
        self.terminal.hold(self.founder, "contract", "upgrade", self.contract, new)
        for module in (new, old)[self.rng.randrange(2) :]:
            self.must(self.founder, "contract", "upgrade", self.contract, module)
        self.terminal.release(self.terminal.late[-1])

    def give_a_key_to_the_wrong_member(self) -> None:
        person, other = self.rng.sample(self.truth.members(), 2)
        person.key, self.has_misplaced_a_key = self.new_key(), True
        self.decide(self.moving("rekey", other, person.key.address))
        self.wrongly_retired.add(other.key.address)
        self.put_right(other)
        self.decide(self.moving("rekey", person, person.key.address))

    def thieves_try(self, *words: object) -> None:
        """They have every key that was lost. What they gain shows in the balances or in the tally."""
        for key in self.stolen:
            self.terminal.run(key.file, *words, *key.options)

    def bring_back_a_stolen_key(self) -> None:
        """The office gives it to a member, insists if it is refused, and undoes that."""
        victim, other = self.member(), self.member()
        self.cash_out(victim)
        self.lose_a_key(victim)
        mistake, self.has_misplaced_a_key = self.moving("correct", other, self.stolen[-1].address), True
        for officer in self.officers[: self.threshold]:
            if self.terminal.run(officer, *mistake).returncode:
                self.thieves_try(*self.words("cash-out", "--cancel", self.truth.requests[-1].reference))
                self.must(officer, *mistake, "--not-lost")
        self.put_right(other)
        self.thieves_try(*self.words("cash-out", "--cancel", self.truth.requests[-1].reference))

    def hold_a_ballot(self) -> None:
        """Two members vote yes. Thieves vote no, as does a stranger who is in a row until that is undone."""
        name, (one, two, absent) = self.name(), self.rng.sample(self.truth.members(), 3)
        self.decide(self.words("ballot open", *name, "Sell the mill?"))
        for it in one, two:
            self.must(it.key.file, *self.words("ballot vote", *name, "yes", *it.key.options))
        against = self.words("ballot vote", *name, "no")
        if not self.is_calm and self.states_changes():
            for person in two, absent:
                stranger = self.new_key()
                self.decide(self.moving("correct", person, stranger.address))
                if person is absent:
                    self.must(stranger.file, *against)
                self.put_right(person)
        self.thieves_try(*against)
        self.decide(self.words("ballot close", *name))
        tally = json.loads(self.must(self.officers[0], "--json", *self.words("ballot tally", *name)))["tally"]
        if [int(it["shares"]) for it in tally] != [one.shares + two.shares, 0]:
            raise FaultError(
                f"{one.shares + two.shares} shares were for, and none against, but not in {tally}"
            )

    def slip_in_a_sheet(self) -> None:
        """It may be refused. If it is not, it must have done no harm."""
        (id, address, shares), (other, others, more), *rest = self.rng.sample(self.truth.rows(), 3)
        rest = [it for it in self.truth.rows() if it[0] not in (id, other)]
        slips = [
            [(id, others, shares), (other, address, more)],
            [(id + "0", address, shares), (other, others, more)],
            [(id + "0", "new", shares), (other, others, more)],
            [(id, someone("a stranger"), shares), (other, others, more)],
            [(other, others, more)],
            [(id, address, shares), (other, others, more), ("2027", "", shares + more)],
        ]
        words = self.importing(sheet(self.rng.choice(slips) + rest))
        for officer in self.officers[: self.threshold]:
            self.terminal.run(officer, *words)

    def tell(self, rounds: int) -> None:
        """Each round has every event, in an order of its own. Any copy may arrive after any of them."""
        events: list[Callable[[], None]] = [
            *(self.pay_a_dividend, self.pay_a_list, self.withdraw, self.transfer_without_a_name),
            *(self.cash_out, self.cash_out, self.refund, self.lose_a_key, self.change_an_id),
            *(self.buy_shares, self.leave_or_return, self.set_the_allowance, self.upgrade),
            *(self.replace_a_key, self.hold_a_ballot),
        ]
        if not self.is_calm:
            events += (self.regret_a_withdrawal, self.regret_an_allowance, self.regret_an_address)
            events += (self.regret_an_upgrade, self.regret_a_replacement, self.slip_in_a_sheet)
            events += [
                self.give_a_key_to_the_wrong_member,
                self.bring_back_a_stolen_key,
            ] * self.states_changes()
        for _ in range(rounds):
            for event in self.rng.sample(events, len(events)):
                self.live(event)
        self.end()

    def live(self, event: Callable[[], None]) -> None:
        self.terminal.transcript.append(f"# {event.__name__}")
        event()
        if self.rng.random() < 0.3 and self.terminal.late:
            self.terminal.release(self.terminal.rng.choice(self.terminal.late))
        self.check()

    def end(self) -> None:
        while self.truth.requests:
            self.refund()
        for copy in self.terminal.late:
            self.terminal.release(copy)
        self.check()
