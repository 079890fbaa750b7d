"""Stories in which the chain is upgraded and restored. The bank and the people forget nothing."""

import copy
import re
from collections.abc import Callable
from dataclasses import dataclass, field
from itertools import zip_longest
from pathlib import Path

from harness.addresses import sheet
from harness.case import BINARY, wait_for
from harness.counts import totals
from harness.office import FaultError
from harness.operating import lose_disks
from harness.payouts import Decided, Payout
from harness.people import Person, Request
from harness.runbook import restart
from harness.runs import Run, Runs

Register = dict[Person, Person]
"""Each person, and a copy of them as they were."""


@dataclass
class Backup:
    folder: Path
    coins: dict[str, int]
    requests: list[Request]
    decided: Decided
    registers: list[Register]
    """That of its time, and then one after each later change."""
    copies: int
    """How many transactions had been held."""
    runs: int
    is_old: bool
    """Whether it is from before the move to new rules."""
    proposed: dict[Payout, Register] = field(default_factory=dict)
    """The payouts that were proposed later, each with the register of that time."""


def copied(decided: Decided) -> Decided:
    return Decided([*decided.paid], [*decided.pending], {**decided.pots})


def passes_an_id_on(before: Register, after: Register) -> bool:
    holders = {it.id: person for person, it in before.items()}
    return any(holders.get(it.id, person) is not person for person, it in after.items())


class Restores(Runs):
    backup: Backup

    def people(self) -> Register:
        return {it: copy.copy(it) for it in self.truth.people}

    def join(self) -> None:
        self.truth.people.append(Person(str(3000 + next(self.serials)), self.new_key(), 1))
        self.open_an_account(self.truth.people[-1])
        self.decide(self.importing())

    def swap_ids(self) -> None:
        one, other = self.rng.sample(self.truth.members(), 2)
        one.id, other.id, self.has_swapped_ids = other.id, one.id, True
        self.decide(self.words("rename", one.key.address, one.id, other.key.address, other.id))

    def propose(self, payout: Payout) -> None:
        self.backup.proposed[payout] = self.backup.registers[-1]
        super().propose(payout)

    def back_up(self) -> None:
        folder, truth = self.folder / f"backup-{next(self.serials)}", self.truth
        self.set_up("backup", "--home", self.net.home(0), folder)
        kept = {**truth.coins}, [*truth.requests], copied(self.decided), [self.people()]
        self.backup = Backup(
            folder, *kept, len(self.terminal.late), len(self.runs), self.net.binary != BINARY
        )

    def move_to_new_rules(self) -> None:
        if self.net.binary != BINARY:
            self.net.upgrade()
        if "tax_pot" not in self.set_up(*self.words("show")):
            self.net.json("chain", "propose", "--rules", 6, key=self.net.home(0) / "key.json")
            wait_for(lambda: "tax_pot" in self.set_up(*self.words("show")))
            self.terminal.counts["moves"] += 1

    def restore(self) -> None:
        """What has left no trace outside the chain is undone, but for the changes of the register."""
        backup, late = self.backup, self.terminal.late
        lose_disks(self.net)
        self.net.restore(0, backup.folder)
        if backup.is_old:
            restart(self.net, [0])
        else:
            self.net.start(0, trust_disk=True)
        assert self.net.ready(0, 90) == "ready", self.net.log(0, 20)
        self.move_to_new_rules()
        self.terminal.counts["restores"] += 1
        self.terminal.transcript.append(f"the chain is restored from {backup.folder.name}")
        for address in [it for it in self.truth.coins if it not in backup.coins]:
            self.set_up("transfer", address, 1000)
        self.truth.coins = dict.fromkeys(self.truth.coins, 1000) | backup.coins
        self.truth.requests, self.decided = [*backup.requests], copied(backup.decided)
        lost = [it for it in self.written if it not in self.decided.paid]
        # Anyone may send a lost payment again, so only those stay that the office now repeats.
        repeated = [f"--id {it.id} " for it in lost]
        late[backup.copies :] = [
            it for it in late[backup.copies :] if any(id in it.command for id in repeated)
        ]
        for payout in lost[:1]:
            self.pay_in_haste(payout)
        self.cancel_in_haste(self.runs[backup.runs :])
        self.catch_up(sorted(lost, key=lambda it: int(it.id[1:])))
        returned = self.export_again(self.runs[backup.runs :])
        self.clear_doubts()
        if self.is_held():
            self.decide(self.words("reconcile"))
            self.terminal.counts["holds"] += 1
        self.refund_again()
        self.credit(returned)
        if self.rng.random() < 0.5:
            self.back_up()

    def is_held(self) -> bool:
        return "hold" in self.set_up(*self.words("show"))

    def pay_in_haste(self, payout: Payout) -> None:
        """On a chain that began on today's rules, the officer also tries from a machine that has no notes."""
        for words in (self.words("dividend", 100), payout.words):
            officer, usual = self.rng.choice(self.officers), self.terminal.environment
            tries = [self.terminal.run(officer, *words, "--id", payout.id)]
            if not self.seed & 4:
                self.terminal.change_machine()
                tries += [self.terminal.run(officer, *words, "--id", payout.id, "--records", "nowhere")]
                self.terminal.environment = usual
            if not all(it.returncode for it in tries):
                raise FaultError("a payout that the bank may have paid can be paid again")

    def cancel_in_haste(self, lost: list[Run]) -> None:
        """A member finds a request waiting that the bank has paid."""
        for it in [it for run in lost for it in run.paid if it in self.truth.requests and not self.seed & 4]:
            key = it.person.key
            if not self.terminal.run(
                key.file, *self.words("cash-out", "--cancel", it.reference, *key.options)
            ).returncode:
                raise FaultError("a cash-out that the bank has paid was cancelled")

    def catch_up(self, lost: list[Payout]) -> None:
        """Changes the register again. A payout is put back last, or before an id passes on."""
        registers, ready = self.backup.registers, list[Payout]()
        for now, later in zip_longest(registers, registers[1:]):
            for person, then in now.items():
                vars(person).update(vars(then))
            ready += [it for it in lost if self.backup.proposed.get(it, registers[0]) is now]
            if not later or passes_an_id_on(now, later):
                while ready:
                    self.put_back(ready.pop(0))
            if later:
                self.change_again(now, later)

    def change_again(self, before: Register, after: Register) -> None:
        pairs = [(before[it], now) for it, now in after.items() if it in before]
        if ids := [id for was, now in pairs if was.id != now.id for id in (was.key.address, now.id)]:
            self.decide(self.words("rename", *ids))
        for was, now in pairs:
            if was.key != now.key:
                self.decide(self.words("rekey", now.id, now.key.address))
            if now.is_member and not was.is_member:
                self.decide(self.words("readmit", self.leaver(now), "--shares", now.shares))
        leaving = sum(was.is_member and not now.is_member for was, now in pairs)
        if leaving or len(pairs) < len(after) or any(was.shares != now.shares for was, now in pairs):
            rows = [it.row() for it in after.values() if it.is_member]
            counts = (*totals(len(rows), sum(it[2] for it in rows)), "--leaving", leaving)
            self.decide(self.words("import", sheet(rows), *counts, "--yes"))

    def put_back(self, payout: Payout) -> None:
        """If the chain still has its proposal, a board that has no hold may as well approve that."""
        proposals = [it for it in self.decided.pending if it[0] is payout]
        if proposals and (self.has_swapped_ids or self.rng.random() < 0.5) and not self.is_held():
            self.approve(proposals[0])
            return
        self.decided.pending = [it for it in self.decided.pending if it not in proposals]
        self.decide(self.words("bank put-back", "--id", payout.id, *self.counts(payout)))
        self.land(payout)
        self.terminal.counts["put back"] += 1

    def clear_doubts(self) -> None:
        """The officers are asked about each payout that they had approved, and whose files nobody wrote."""
        trial = self.words("dividend", 100, *self.name(), "--dry-run")
        while notes := re.search(
            r"delete (\S+) and (\S+\.approved)", self.terminal.run(self.founder, *trial).stderr
        ):
            if any(Path(notes[1]).name.startswith(f"{it.id}.") for it in self.written):
                raise FaultError("a payout that was put back is still in doubt")
            for it in notes.groups():
                Path(it).unlink(missing_ok=True)

    def live(self, event: Callable[[], None]) -> None:
        super().live(event)
        if [*map(vars, self.backup.registers[-1].values())] != [*map(vars, self.truth.people)]:
            self.backup.registers.append(self.people())

    def tell(self, rounds: int) -> None:
        """A chain of an earlier release lives through a part of a round before it is upgraded."""
        events: list[Callable[[], None]] = [
            *(self.propose_in_coins, self.approve, self.withdraw, self.cash_out, self.refund, self.join),
            *(self.lose_a_key, self.change_an_id, self.buy_shares, self.leave_or_return, self.back_up),
            self.export_a_run,
        ]
        self.back_up()
        if self.net.binary != BINARY:
            for event in [*self.rng.sample(events, self.rng.randrange(len(events))), self.move_to_new_rules]:
                self.live(event)
        events += (self.propose_by_bank, self.approve, self.send_files, self.send_files) * 3
        events += (self.open_an_account, self.close_an_account, self.deal_with_returns) * 2
        events += (self.settle, self.swap_ids)
        if not self.is_calm:
            events += (self.restore, self.restore, self.give_up_a_proposal)
            events += (self.put_in_a_thiefs_account, self.hear_of_returns_again)
        for _ in range(rounds):
            for event in self.rng.sample(events, len(events)):
                self.live(event)
        self.end()
