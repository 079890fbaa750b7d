"""A cooperative's year by its commands: record dates, withholding, lists, cash-outs, elections and books.

Its members have accounts. As with the clerks, the record has what was ordered and what was then printed.
"""

import asyncio
import csv
import json
from pathlib import Path

from . import api
from . import record as rec
from .clerks import FUNDS, Clerks
from .commands import Commands, totals
from .society import new_name
from .wire import Signer

MEMBERS, CLAIMANTS = 400, 5
"""A payout to so many is a long call, and lands as a layer."""
IBAN = "NL91ABNA0417164300"
CANDIDATES = "ABCD"


class Cooperative(Clerks):
    def __init__(self, commands: Commands, params: api.Params, tip: int, name: str) -> None:
        super().__init__(commands, params, tip, name)
        self.shares = {f"m{new_name()}": self.rng.randint(1, 10_000) for _ in range(MEMBERS)}
        self.claimants = list(self.shares)[:CLAIMANTS]
        self.accounts: dict[str, str] = {}
        """Those of leavers too."""
        self.cent = 10 ** (params.decimals - 2)

    def file(self, text: str) -> Path:
        (path := self.commands.folder / f"{self.name}-{new_name()}.csv").write_text(text)
        return path

    def key(self, member: str) -> Path:
        return self.commands.folder / f"{member}.json"

    async def set_up(self, funder: Signer) -> None:
        members = [rec.Member(id, "", shares) for id, shares in self.shares.items()]
        self.fund = (await self.commands.create(self.name, members)).fund
        self.since = self.client.highest
        _, text = await self.insist("invite", self.fund, *self.claimants, "--url", "https://coop.example")
        links = {row["member"]: row["link"] for row in csv.DictReader(text.splitlines())}
        await asyncio.gather(
            self.insist("sponsor", self.fund, self.coins(FUNDS), "--id", new_name()),
            self.insist("bank", "offer", self.fund, "--currency", "EUR"),
            self.insist("allowance", self.fund, self.coins(FUNDS)),
        )
        for member in self.claimants:
            self.make_key(self.key(member))
        claims = (self.insist(links[it], key=self.key(it), group="claim") for it in self.claimants)
        await asyncio.gather(self.appoint(funder), *claims)
        self.client.add(rec.Deposited(self.fund, FUNDS, ""))
        await self.learn_accounts()

    async def learn_accounts(self) -> None:
        _, rows = await self.insist("dividend", self.fund, "1", "--dry-run", key=self.keys[0])
        self.accounts |= {row["member"]: row["address"] for row in csv.DictReader(rows.splitlines())}

    async def enact(self, *words: str | Path) -> None:
        await self.insist(*words, key=self.keys[0])
        await self.crash_and_repeat(*words)

    async def show(self, command: str, id: str = "") -> str:
        node, text = await self.insist(*command.split(), self.fund, *(("--id", id) if id else ()))
        self.client.add(rec.Printed(node, self.fund, command, id, text))
        return text

    async def close_the_books(self) -> None:
        await asyncio.gather(self.show("books"), self.show("totals"))
        earned = await self.earned(sorted(self.accounts.values()))
        balances = {id: earned.balances[account] for id, account in self.accounts.items()}
        self.client.add(rec.Owned(earned.node, self.fund, balances))

    async def change_the_register(self) -> str:
        """One member buys shares, one joins and one leaves, who is returned."""
        buyer, leaver = self.rng.choice(self.claimants), self.rng.choice(list(self.shares)[CLAIMANTS:])
        changes = {id: self.rng.randint(10_001, 20_000) for id in (buyer, f"m{new_name()}")}
        rows = "".join(
            f"{id},{shares},{'' if id in self.shares else 'new'}\n"
            for id, shares in (*changes.items(), (leaver, "remove"))
        )
        sheet = self.file(f"member,shares,address\n{rows}")
        after = {id: shares for id, shares in (self.shares | changes).items() if id != leaver}
        counts = *totals(after.values()), "--leaving", "1"
        await self.enact("import", self.fund, sheet, "--changes", "--yes", *counts)
        self.shares = after
        await self.learn_accounts()
        return leaver

    async def pay_list(self, members: list[str]) -> None:
        rng, id = self.rng, new_name()
        rows = {
            it: [rng.randint(*span) * self.cent for span in ((900, 9999), (0, 99), (0, 99))] for it in members
        }
        lines = "".join(",".join([it, *map(self.coins, row)]) + "\n" for it, row in rows.items())
        total, withheld, retained = (self.coins(sum(it)) for it in zip(*rows.values(), strict=True))
        totals = ["--rows", str(len(rows)), "--total", total]
        totals += ["--total-withheld", withheld, "--total-retained", retained]
        sheet = self.file(f"member,amount,withheld,retained\n{lines}")
        await self.enact("pay", self.fund, sheet, "--id", id, *totals, "--tip", self.coins(self.tip))
        self.client.add(rec.Listed(self.fund, id, rows))
        await self.show("export", id)

    async def payouts(self) -> None:
        """A dividend, between whose approvals the register changes, and a list that has the leaver."""
        rng, id, cent = self.rng, new_name(), self.cent
        amount, minimum, withheld = (
            rng.randint(10**9, 10**10),
            rng.randint(1, 300) * cent,
            rng.randint(1, 40_000),
        )
        await self.insist(self.fund, self.coins(amount), "--id", id, "--memo", f"für {id}", group="transfer")
        self.client.add(rec.Deposited(self.fund, amount, f"für {id}"))
        words = ["dividend", self.fund, self.coins(amount), "--id", id, "--tip", self.coins(self.tip)]
        words += [
            "--round-to",
            "0.01",
            "--minimum",
            self.coins(minimum),
            "--withhold",
            f"{withheld / 1000:.3f}",
        ]
        await self.insist(*words, key=self.keys[0])
        declared = rec.Declared(self.fund, id, amount, cent, minimum, 10 * withheld, self.shares)
        leaver = await self.change_the_register()
        await self.crash_and_repeat(*words)
        self.client.add(declared)
        await self.show("export", id)
        await self.pay_list([leaver, *rng.sample(sorted(self.shares), 300)])
        await self.close_the_books()

    async def cancel(self, reference: str) -> bool | None:
        """A second cancel is refused, so only the list tells whether an interrupted one has worked."""
        words = "cash-out", self.fund, "--cancel", reference
        await self.commands.run(await self.informed_node(), *words, key=self.keys[0])
        rows = csv.DictReader((await self.insist("bank", "list", self.fund))[1].splitlines())
        return any(row["reference"] == reference and row["stage"] != "asked" for row in rows) or None

    async def cash_outs(self) -> None:
        """Every step is repeated: the requests, the bank's file, and the return of one payment."""
        await self.pay_list(self.claimants)

        async def ask(member: str) -> None:
            amount, account = self.rng.randint(1, 700) * self.cent, self.accounts[member]
            words = "cash-out", self.fund, self.coins(amount), "--id", new_name(), "--account", account
            await self.crash_and_repeat(*words, key=self.key(member))
            self.client.add(rec.CashedOut(self.fund, member, amount))

        await asyncio.gather(*map(ask, self.claimants))
        *_, cancelled, returned = csv.DictReader((await self.show("bank list")).splitlines())
        await self.sender.from_any(lambda _: self.cancel(cancelled["reference"]))
        self.client.add(rec.GivenBack(self.fund, cancelled["reference"], None))
        run = new_name()
        details = self.file("member,name,iban\n" + "".join(f"{it},Ada,{IBAN}\n" for it in self.claimants))
        words = "bank", "export", self.fund, details, "--id", run, "--payer", "Co-op", "--iban", IBAN
        code = json.loads((await self.insist(*words, "--dry-run", "--json"))[1])["new_payees"]["code"]
        confirmed = ["--new-payees", code] if code else []

        async def export(key: Path) -> rec.Printed | None:
            node, out = await self.informed_node(), self.commands.folder / f"{new_name()}.xml"
            if await self.commands.run(node, *words, *confirmed, "--out", out, key=key) is None:
                return None
            return rec.Printed(node, self.fund, "bank export", run, out.read_text())

        async def export_as(key: Path) -> None:
            self.client.add(await self.sender.from_any(lambda _: export(key)))

        await asyncio.gather(*map(export_as, self.keys))
        credit, id = ("bank", "return", self.fund, returned["reference"], "--id"), new_name()
        await self.enact(*credit, id)
        self.client.add(rec.GivenBack(self.fund, returned["reference"], id))
        for key in self.keys:
            await self.commands.run(await self.informed_node(), *credit, f"{id}-again", key=key)
        await self.show("bank list")
        await self.close_the_books()

    async def election(self) -> None:
        rng, seats, quorum = self.rng, self.rng.randint(1, 3), self.rng.randint(3, CLAIMANTS)
        which, by_shares, shares = (self.fund, "--id", new_name()), rng.random() < 0.5, self.shares
        words: list[str | Path] = ["ballot", "open", *which, "Who?", "--seats", str(seats)]
        words += ["--quorum", str(quorum), "--candidates", self.file("\n".join(["candidate", *CANDIDATES]))]
        words += ["--candidate-count", str(len(CANDIDATES))]
        words += [] if by_shares else ["--one-member-one-vote"]
        await self.insist(*words, key=self.keys[0])
        await self.change_the_register()
        await self.crash_and_repeat(*words)
        votes: dict[str, list[str]] = {}

        async def vote(member: str) -> None:
            for _ in range(rng.randint(1, 2)):
                votes[member] = rng.sample(CANDIDATES, rng.randint(0, seats))
                marks, account = votes[member] or ["--abstain"], self.accounts[member]
                await self.insist(
                    "ballot", "vote", *which, *marks, "--account", account, key=self.key(member)
                )

        await asyncio.gather(*map(vote, self.claimants[rng.randint(0, 1) :]))
        await self.enact("ballot", "close", *which)
        _, text = await self.insist("ballot", "tally", *which, "--json", key=self.keys[0])
        self.client.add(rec.Elected(seats, quorum, by_shares, shares, votes, json.loads(text)))
