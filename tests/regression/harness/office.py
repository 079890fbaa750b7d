"""A cooperative's office: its keys, its board, and the ways in which it gives an order or takes one back."""

import json
import random
from itertools import count
from pathlib import Path
from typing import Any

from harness.addresses import sheet
from harness.case import WORK
from harness.counts import totals
from harness.mishaps import Terminal, Words
from harness.net import Net
from harness.people import Key, Person, Truth


class FaultError(Exception):
    """The product has broken one of the demands."""


class Office:
    """Its board is its founder, or two of three officers. Unless it `is_calm`, its commands die."""

    currency = "EUR"

    def __init__(self, net: Net, seed: int, *, has_board: bool, is_calm: bool) -> None:
        self.net, self.seed, self.rng, self.is_calm = net, seed, random.Random(seed), is_calm
        self.terminal, self.truth = Terminal(net, random.Random(seed)), Truth()
        self.serials, self.founder = count(1), net.user(1_000_000)[0]
        self.truth.people = [Person(str(1001 + at), self.new_key(), 2 + at) for at in range(4)]
        last, rows = self.truth.people[-1], self.truth.rows()[:-1]
        made = self.set_up("treasury", "create", sheet([*rows, (last.id, "", last.shares)]), *self.totals())
        self.treasury, self.register = made["treasury"], made["register"]
        self.account = self.give_an_account(last)
        self.set_up("transfer", self.treasury, 100_000)
        self.set_up(*self.words("bank offer", "--currency", self.currency))
        self.officers, self.threshold = [self.founder], 1
        if has_board:
            board = [net.officer() for _ in range(3)]
            self.set_up(*self.words("officers", *(it[1] for it in board), "--threshold", 2))
            self.officers, self.threshold = [it[0] for it in board], 2

    def set_up(self, *words: object) -> Any:
        return self.net.json(*words, key=self.founder)

    def new_key(self) -> Key:
        file = WORK / f"key-{self.seed}-{next(self.serials)}.json"
        key = Key(file, self.net.json("key", "new", file)["address"])
        self.set_up("transfer", key.address, 1000)
        self.truth.coins[key.address] = 1000
        return key

    def give_an_account(self, person: Person) -> str:
        invited = self.set_up(*self.words("invite", person.id, "--url", "https://pay.coop.example"))
        self.set_up(*self.words("sponsor", 10))
        account: str = self.net.json("claim", invited["links"][0]["link"], key=person.key.file)["account"]
        person.key, self.truth.coins[account] = Key(person.key.file, account, ("--account", account)), 1000
        self.set_up("transfer", account, 1000)
        return account

    def words(self, verb: str, *more: object) -> Words:
        return ("treasury", *verb.split(), self.treasury, *more)

    def name(self) -> Words:
        return "--id", f"payment-{next(self.serials)}"

    def totals(self) -> Words:
        """By the office's own records, which are right."""
        return totals(len(self.truth.members()), self.truth.shares())

    def must(self, key: Path, *words: object) -> str:
        done = self.terminal.run(key, *words)
        if done.returncode:
            raise FaultError("a sound command was refused")
        return done.stdout

    def do(self, key: Path, words: Words) -> str:
        """Runs a command, and again if it dies. Only an order that races its copy may need a third try."""
        if not self.is_calm and self.rng.random() < 0.5:
            is_race = self.terminal.stumble(key, *words)
            again = self.terminal.run(key, *words)
            if not again.returncode:
                return again.stdout
            if not (is_race and "command again" in again.stderr):
                raise FaultError("the rerun of a sound command was refused")
        return self.must(key, *words)

    def decide(self, words: Words) -> None:
        for officer in self.rng.sample(self.officers, self.threshold):
            self.do(officer, words)

    def regret(self, mistake: Words, correction: Words = ()) -> None:
        """A mistake's last approval is held until its signer has corrected, revoked or cancelled it."""
        *others, signer = self.rng.sample(self.officers, self.threshold)
        proposals = [json.loads(self.must(it, "--json", *mistake))["proposal"] for it in others]
        copy = self.terminal.hold(signer, *mistake)
        if not copy:
            raise FaultError("a command that could have been meant was refused")
        if correction:
            for officer in [signer, *(it for it in self.officers if it not in (signer, *others))]:
                self.must(officer, *correction)
        elif proposals and self.rng.random() < 0.5:
            # It ends with an error, since the other officer's approval stands.
            self.terminal.run(signer, *self.words("revoke", *proposals))
        else:
            self.must(signer, "cancel", "--nonce", copy.nonce())
        self.terminal.counts["taken back"] += 1
        self.terminal.release(copy)
        self.check()
        for officer in others:
            self.terminal.run(officer, *self.words("revoke", *proposals))

    def check(self) -> None:
        if found := self.truth.differences(self.net, self.treasury):
            raise FaultError("; ".join(found))
