"""Two officers who run a treasury by its commands alone. The second one's are killed and run again.

The commands sign for themselves, so the model knows nothing of this treasury. The record has what both
officers ordered, and after each step what a node that has seen that step showed.
"""

import asyncio
import json
import os
from decimal import Decimal
from pathlib import Path

from msgspec.structs import replace

from . import api
from . import record as rec
from .commands import Commands, totals
from .sender import Stalled
from .wire import Signer, address

MEMBERS = 60
FUNDS = 10**13
ATTEMPTS = 12


class Clerks:
    def __init__(self, commands: Commands, params: api.Params, tip: int, name: str = "clerks") -> None:
        self.name = name
        self.commands, self.params, self.tip = commands, params, tip
        self.sender, self.client, self.rng = commands.sender, commands.client, commands.sender.rng
        self.members = [self.newcomer() for _ in range(MEMBERS)]
        self.addresses = {member.address for member in self.members}
        self.keys = [commands.folder / f"{name}-officer{n}.json" for n in range(2)]
        self.officers = [self.make_key(path) for path in self.keys]
        self.fund = ""
        self.since = 0
        """A final height that holds all that the commands have done."""

    @staticmethod
    def make_key(path: Path) -> str:
        seed = os.urandom(32)
        owner = Signer(seed, "").address
        path.touch(mode=0o600)
        path.write_text(json.dumps({"address": owner, "seed": seed.hex()}))
        return owner

    def newcomer(self) -> rec.Member:
        return rec.Member(os.urandom(6).hex(), address(os.urandom(32)), self.rng.randint(1, 10_000))

    def coins(self, amount: int) -> str:
        return f"{Decimal(amount).scaleb(-self.params.decimals):f}"

    async def create(self) -> None:
        self.fund = (await self.commands.create(self.name, self.members)).fund

    async def set_up(self, funder: Signer) -> None:
        self.client.add(rec.Imported(self.members))
        await self.appoint(funder)

    async def appoint(self, funder: Signer) -> None:
        await self.sender.settle(
            [funder.sign(api.Transfer(to, str(FUNDS))) for to in (self.fund, *self.officers)]
        )
        # A board cannot come to need a key that has never signed.
        seeds = (bytes.fromhex(json.loads(key.read_text())["seed"]) for key in self.keys)
        signers = (Signer(seed, funder.chain) for seed in seeds)
        await self.sender.settle([key.sign(api.Transfer(funder.address, "0")) for key in signers])
        self.since = max(self.since, self.sender.height)
        await self.insist("officers", self.fund, *self.officers, "--threshold", "2")

    async def informed_node(self) -> int:
        async def ask(node: int) -> int | None:
            status = await self.client.status(node)
            return node if status and status.ready and status.final_height >= self.since else None

        return await self.sender.from_any(ask)

    async def insist(
        self, *words: str | Path, key: Path | None = None, group: str = "treasury"
    ) -> tuple[int, str]:
        """Runs the command on one node after another until it succeeds."""
        for _ in range(ATTEMPTS):
            node = await self.informed_node()
            output = await self.commands.run(node, *words, key=key, group=group)
            status = await self.client.status(node)
            if output is not None and status and status.ready:
                self.since = max(self.since, status.final_height)
                return node, output
            await asyncio.sleep(1)
        raise Stalled(f"`{group} {words[0]}` failed {ATTEMPTS} times: see commands.log")

    async def crash_and_repeat(self, *words: str | Path, key: Path | None = None) -> None:
        key = key or self.keys[1]
        life = self.rng.uniform(0, 2) * self.params.block_time_ms / 1000
        await self.commands.run(await self.informed_node(), *words, key=key, kill_after=life)
        await self.insist(*words, key=key)

    async def look(self) -> None:
        amount = self.rng.randint(10**9, 10**10)
        node, rows = await self.insist(
            "dividend", self.fund, self.coins(amount), "--dry-run", key=self.keys[0]
        )
        self.client.add(rec.Planned(node, amount, rows))
        self.client.add(await self.earned(sorted(self.addresses)))

    async def earned(self, addresses: list[str]) -> rec.Earned:
        async def ask(node: int) -> rec.Earned | None:
            reply = await self.client.request(node, "/v1/balances", api.Balances, {"addresses": addresses})
            if not reply or reply.height < self.since:
                return None
            return rec.Earned(node, dict(zip(addresses, map(int, reply.balances), strict=True)))

        return await self.sender.from_any(ask)

    async def quarter(self) -> None:
        """Some new keys, an import with the rows in another order for each officer, and then a dividend."""
        rng, kept = self.rng, self.rng.sample(self.members, MEMBERS - 10)
        members = [replace(member, shares=member.shares + 1) for member in kept[:20]]
        rekeyed = [replace(member, address=address(os.urandom(32))) for member in kept[20:25]]
        members += rekeyed
        members += [*kept[25:], *(self.newcomer() for _ in range(10))]
        self.addresses |= {member.address for member in members}
        first, second = (self.commands.sheet(f"clerk{n}", rng.sample(members, MEMBERS)) for n in range(2))
        rekey = "rekey", self.fund, *(word for member in rekeyed for word in (member.id, member.address))
        await self.insist(*rekey, key=self.keys[0])
        await self.look()
        await self.crash_and_repeat(*rekey)
        by_id = {member.id: member for member in rekeyed}
        self.client.add(rec.Imported([by_id.get(member.id, member) for member in self.members]))
        load = "import", "--yes", self.fund
        counts = *totals(it.shares for it in members), "--leaving", "10"
        await self.insist(*load, first, *counts, key=self.keys[0])
        await self.look()
        await self.crash_and_repeat(*load, second, *counts)
        self.client.add(rec.Imported(members))
        # The last sheet holds addresses that are retired now, so it must change nothing.
        counts = *totals(it.shares for it in self.members), "--leaving", "10"
        outdated, self.members = self.commands.sheet("outdated", self.members), members
        for key in self.keys:
            await self.commands.run(await self.informed_node(), *load, outdated, *counts, key=key)

        amount, name = rng.randint(10**9, 10**10), os.urandom(6).hex()
        words = ("dividend", self.fund, self.coins(amount), "--id", name, "--tip", self.coins(self.tip))
        await self.insist(*words, key=self.keys[0])
        await self.look()
        await self.crash_and_repeat(*words)
        self.client.add(rec.Shared(amount))
        await self.look()
