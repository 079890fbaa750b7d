"""Seeded stories of people who own keys, told with the real commands.

People lose keys, change ids, leave, come back and hand in coins. The office runs every command twice, tries
sheets with slips, and gives new keys to the wrong member. Each refund must reach the key that its person
holds, once, and so must the last dividend. With --control, and in the first story, nobody slips, and no
refund may wait.
"""

import random
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from harness.case import CONTROL, WORK, verdict
from harness.net import Net
from harness.refunds import WAITS

COIN = 1_000_000
net = Net(block_time="100ms")


@dataclass
class Person:
    id: str
    key: Path
    address: str
    is_member: bool = True


class Story:
    def __init__(self, seed: int, keys: list[tuple[Path, str]]) -> None:
        self.rng, self.keys, self.file = random.Random(seed), keys, WORK / f"sheet{seed}.csv"
        self.may_slip = seed > 0 and not CONTROL
        self.people = [Person(f"m{at}", *keys.pop()) for at in range(3)]
        self.open: list[tuple[str, Person, str]] = []
        self.faults: list[str] = []
        self.at = net.treasury(self.sheet([(it.id, it.address) for it in self.people]))["treasury"]
        net.json("transfer", self.at, 100)
        net.json("treasury", "bank", "offer", self.at, "--currency", "EUR")

    def sheet(self, rows: list[tuple[str, str]]) -> Path:
        self.file.write_text("member,address,shares\n" + "".join(f"{id},{at},1\n" for id, at in rows))
        return self.file

    def members(self) -> list[Person]:
        return [it for it in self.people if it.is_member]

    def twice(self, verb: str, *more: object) -> None:
        first, second = (net.json("treasury", verb, self.at, *more) for _ in range(2))
        if (second["decision"], second["revision"]) != ("already_done", first["revision"]):
            self.faults.append(f"a rerun of {verb} changed the register")

    def ask(self, person: Person) -> None:
        net.json("treasury", "cash-out", self.at, 5, "--id", self.rng.random(), key=person.key)
        reference = net.json("treasury", "statement", self.at, person.address)["cash_outs"][-1]["reference"]
        self.open.append((reference, person, person.address))

    def step(self) -> None:
        one, other = self.rng.sample(self.people, 2)
        match self.rng.randrange(8):
            case 0 | 1:
                self.ask(one)
            case _ if not one.is_member:
                self.twice("readmit", one.address, "--shares", 1)
                one.is_member = True
            case 2 | 3 if self.keys:
                one.key, one.address = self.keys.pop()
                if self.may_slip and other.is_member:
                    self.twice("rekey", other.id, one.address)
                    self.ask(one)
                    self.twice("correct", other.id, other.address, "--not-lost")
                self.twice(self.rng.choice(["rekey", "correct"][: 1 + self.may_slip]), one.id, one.address)
            case 4:
                self.twice("rename", one.id, one.id + "x")
                one.id += "x"
            case 5 if len(self.members()) > 1:
                one.is_member = False
                self.twice("import", self.sheet([(it.id, it.address) for it in self.members()]), "--yes")
            case 6 if self.may_slip:
                rows = [
                    (it.id, other.address if it is one else it.address)
                    for it in self.members()
                    if it is not other
                ]
                if not net.attempt("treasury", "import", self.at, self.sheet(rows), "--yes").returncode:
                    self.faults.append("a sheet has changed an address")

    def refund(self, reference: str, person: Person, paid_from: str) -> None:
        cancel, before = ("treasury", "cash-out", self.at, "--cancel", reference), net.balance(person.address)
        if WAITS in net.attempt(*cancel).stderr and self.may_slip:
            self.twice("rekey", "--lost", person.id, paid_from)
        net.attempt(*cancel)
        if net.balance(person.address) != before + 5 * COIN:
            self.faults.append(f"{reference} did not reach {person.id} once")

    def tell(self) -> list[str]:
        for _ in range(16):
            self.step()
        for request in self.open:
            self.refund(*request)
        before = [net.balance(it.address) for it in self.people]
        net.json("treasury", "dividend", self.at, len(self.members()), "--id", "last")
        gains = [net.balance(it.address) - old for it, old in zip(self.people, before, strict=True)]
        return self.faults + ["a dividend went astray"] * (
            gains != [COIN * it.is_member for it in self.people]
        )


stories = [Story(seed, [net.user() for _ in range(7)]) for seed in range(4)]
with ThreadPoolExecutor() as pool:
    faults = [fault for told in pool.map(Story.tell, stories) for fault in told]
verdict(
    faults,
    f"money or rows went astray: {faults}",
    f"{sum(len(it.open) for it in stories)} refunds were right",
)
