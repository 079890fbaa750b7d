"""What the clients do: set up accounts and contracts, and then load them in every way that is promised."""

import asyncio
import json
import os
import random
import time
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from . import abi, api
from .abi import Json
from .authors import Authors
from .clerks import Clerks
from .commands import Commands
from .cooperative import Cooperative
from .holders import Holders
from .issuers import Issuers
from .probe import Work, probe_code
from .record import UNLIMITED, Member, Signed, Treasury
from .society import Society
from .staff import Staffed
from .wire import Signer, address

Activity = Callable[[], Awaitable[None]]
KEYS = 40
BUSY_KEYS = 3
FUNDS = 10**13
POOR_FUNDS = 10**6
# A round costs about a thirtieth of a unit. The hog keeps all spare units for over 20 blocks.
SHORT, LONG, HOG = 1, (6_000, 7_500, 20_000, 90_000), 9_000_000
TICK_S = 0.05
# A leader names parts once it has 65,536 units, and four bytes weigh one.
BALLAST_CALLS, BALLAST_BYTES, BALLAST_GAP_S = 9, 30_000, 0.7
# In unit prices. All exceed what the commands offer by default, so nobody else's payout starves them.
HOG_TIP, DIVIDEND_TIP, LEADING_TIP = 20, 30, 40


@dataclass(frozen=True)
class Load:
    rate: int
    members: int
    probes: int
    waiting: int
    voters: int
    mistakes: bool
    """Whether staff and boards also try what they may not do."""
    heavy: bool
    """Whether some blocks are made heavy enough to be run in parts."""
    web_client: Path | None
    """The compiled TypeScript client, if the project's own clients pay too."""


class Workload:
    treasury: Treasury
    has_old_commands = False
    orphanage: str
    """A probe that is locked only while a node is being lost."""
    hold: str
    """A probe that takes only the ballast."""

    def __init__(self, commands: Commands, info: api.GenesisInfo, load: Load) -> None:
        self.commands, self.sender, self.load, self.rng = commands, commands.sender, load, commands.sender.rng
        chain, params = info.chain, info.genesis.params
        self.params, self.price = params, int(params.unit_price)
        self.fee_account = info.genesis.fee_account
        # Keys and nonces do not come from the seed, so that a seed can be run twice on one chain.
        first_nonce = random.SystemRandom().randrange(2**24, 2**44) * 256
        self.funder = Signer(bytes.fromhex(json.loads(commands.key.read_text())["seed"]), chain, first_nonce)
        self.poor, *self.keys = (Signer(os.urandom(32), chain) for _ in range(KEYS + 1))
        self.accounts = [signer.address for signer in (self.poor, *self.keys)]
        idle = [address(os.urandom(32)) for _ in range(load.members - KEYS)]
        self.members = self.accounts[1:] + idle
        tip = LEADING_TIP * self.price
        self.societies = [Society(commands, self.funder, params, load.voters, tip) for _ in range(2)]
        self.clerks = Clerks(commands, params, tip)
        self.cooperatives = [Cooperative(commands, params, tip, f"cooperative{n}") for n in range(3)]
        self.staffed = [Staffed(commands, params, tip, "staffed")] if load.mistakes else []
        self.holders = Holders(self.societies[1], load.mistakes)
        # A call that touches many pages is ranked at a part of its tip, which must still be the highest.
        self.authors = Authors(self.sender, self.funder, self.keys, 10 * tip)
        self.issuers = Issuers(self.sender, self.keys, self.poor, tip)
        self.probes: list[str] = []
        self.costs: dict[tuple[int, bool], int] = {}
        self.calls: list[str] = []

    async def create_treasuries(self) -> None:
        members = [
            Member(f"m{n}", member, self.rng.randint(1, 10_000)) for n, member in enumerate(self.members)
        ]
        others = [society.create(f"society{n}") for n, society in enumerate(self.societies)]
        large = asyncio.create_task(self.commands.create("members", members, keep_place=True))
        await asyncio.gather(large, self.clerks.create(), *others)
        self.treasury = large.result()

    async def set_up_boards(self) -> None:
        others = [society.set_up() for society in self.societies]
        by_command = [each.set_up(self.funder) for each in (self.clerks, *self.cooperatives, *self.staffed)]
        await asyncio.gather(self.authors.set_up(), *by_command, *others)
        await self.holders.set_up()

    async def set_up_probes(self) -> None:
        sender, code = self.sender, probe_code()
        deployments = [self.funder.sign(api.Deploy(code, [])) for _ in range(self.load.probes + 3)]
        await sender.settle(deployments)
        self.probes = [await self.deployed(signed.id) for signed in deployments]
        funded = [*self.accounts[1:], *self.probes, self.treasury.fund]
        await sender.settle([self.funder.sign(api.Transfer(to, str(FUNDS))) for to in funded])
        # The first call of a probe reads nothing, and so costs less than every later one.
        await sender.settle([self.funder.sign(self.work(probe, SHORT, False, 200)) for probe in self.probes])
        self.orphanage, self.hold = self.probes.pop(), self.probes.pop()
        for rounds in (SHORT, *LONG, HOG):
            for fails in (False, True):
                cost = await self.simulate(self.work(self.probes[0], rounds, fails, UNLIMITED))
                await self.simulate(self.work(self.probes[0], rounds, fails, cost - 1))
                self.costs[rounds, fails] = cost

    async def span(self, upgrade: Activity, program: Path) -> None:
        """Has a payout running, calls frozen and waiting, and transfers on their way during the upgrade."""
        sender, fund = self.sender, self.treasury.fund
        order = {"id": "old", "kind": "Dividend", "amount": self.rng.randint(10**9, 10**10)}
        self.commands.dividends[fund] = ["old"]
        data = abi.encode_input(
            self.treasury.interfaces[fund],
            "propose_on",
            {"order": order, "basis": await sender.basis(self.treasury, fund)},
        )
        payout = self.funder.sign(api.Call(fund, "propose_on", data, "0", 20 * self.load.members, "1"))
        calls = [self.call(probe, rounds) for probe in self.probes for rounds in (LONG[-1], *LONG, SHORT)]
        async with asyncio.TaskGroup() as tasks:
            transfers = tasks.create_task(self.transfers(tasks))
            await sender.send([payout, *calls])
            await sender.wait([payout], sender.held)
            await upgrade()
            transfers.cancel()
        self.commands.program = program
        for node in sender.client.nodes:
            while not await sender.client.status(node):
                await asyncio.sleep(0.1)
        await sender.wait([payout], sender.ended)
        for _ in range(2):
            # The first may still be in a block that the old release proposed.
            await sender.settle([self.keys[0].sign(self.transfer())])
        await self.take_new_commands(program)

    async def take_new_commands(self, program: Path) -> None:
        self.commands.program, self.has_old_commands = program, False
        for treasury in (self.treasury, *(society.treasury for society in self.societies)):
            treasury.interfaces = {it: await self.commands.interface(it) for it in treasury.interfaces}

    async def deployed(self, id: str) -> str:
        async def ask(node: int) -> str | None:
            info = await self.sender.client.lookup(node, id)
            return info.contract if info else None

        return await self.sender.from_any(ask)

    async def simulate(self, call: api.Call) -> int:
        client, caller, since = self.sender.client, self.funder.address, self.sender.height
        return (await self.sender.from_any(lambda node: client.simulate(node, caller, call, since))).units

    def work(self, probe: str, rounds: int, fails: bool, max_units: int, tip: int = 0) -> api.Call:
        rng = self.rng
        work = Work(rounds, fails, rng.getrandbits(64), rng.randint(1, 999), rng.choice(self.accounts[1:]))
        return api.Call(
            probe, "work", work.encode(), str(rng.choice((0, 777))), max_units, str(tip * self.price)
        )

    def call(self, probe: str, rounds: int, tip: int = 0) -> Signed:
        """One in eight fails by choice, and some prepay exactly enough or one unit too few."""
        fails = self.rng.random() < 1 / 8
        max_units = self.costs[rounds, fails] + self.rng.choice((-1, 0, 0, 1, 50, 50, 500, 500))
        signed = self.rng.choice(self.keys).sign(self.work(probe, rounds, fails, max_units, tip))
        self.calls.append(signed.id)
        return signed

    def large(self, probe: str, padding_bytes: int) -> api.Call:
        """It fails, and uses all its units, since a probe cannot read so long an input."""
        call = self.work(probe, SHORT, True, self.costs[SHORT, True])
        return replace(call, input=call.input + "00" * padding_bytes)

    def order(self, order: Json, basis: Json, max_units: int, tip: int = 0) -> api.Call:
        fund = self.treasury.fund
        data = abi.encode_input(
            self.treasury.interfaces[fund], "propose_on", {"order": order, "basis": basis}
        )
        return api.Call(fund, "propose_on", data, "0", max_units, str(tip * self.price))

    def cancel(self, signed: Signed) -> Signed:
        signer = next(key for key in self.keys if key.address == signed.transaction.sender)
        return signer.sign(api.Cancel(signed.transaction.nonce))

    def transfer(self) -> api.Transfer:
        to = self.rng.choice(
            self.rng.choice((self.accounts[1:], self.members, self.probes, [self.treasury.fund]))
        )
        return api.Transfer(to, str(self.rng.randint(1, 10**6)))

    def activities(self, tasks: asyncio.TaskGroup) -> list[Activity]:
        """Each goes on until it is cancelled."""
        long_calls = [partial(self.long_calls, probe) for probe in self.probes[1:]]
        usual: list[Activity] = [partial(self.transfers, tasks), self.oddities, self.payouts, self.lines]
        return [*usual, *long_calls, *[partial(self.ballast, tasks)] * self.load.heavy]

    def stories(self) -> list[Activity]:
        """Each ends by itself, and can then be told again."""
        first, second, third = self.cooperatives
        by_command: list[Activity] = [self.clerks.quarter, first.payouts, second.cash_outs, third.election]
        by_command += [each.mistakes for each in self.staffed]
        return [
            *(
                self.societies[0].payments,
                self.societies[1].ballots,
                self.holders.lifetime,
                self.authors.release,
                self.issuers.payday,
            ),
            *(partial(self.by_todays_commands, story) for story in by_command),
        ]

    async def by_todays_commands(self, story: Activity) -> None:
        await (asyncio.sleep(1) if self.has_old_commands else story())

    async def transfers(self, tasks: asyncio.TaskGroup) -> None:
        """Open loop. Each batch is tried once, a fifth of them on three nodes, and some again much later."""
        rng, sender = self.rng, self.sender
        while True:
            signers = (
                rng.choice(self.keys[: rng.choice((BUSY_KEYS, KEYS))])
                for _ in range(max(1, round(self.load.rate * TICK_S)))
            )
            batch = [signer.sign(self.transfer()) for signer in signers]
            if (old := rng.choice(sender.ids)) in sender.held:
                batch.append(sender.signed[old])
            for _ in range(rng.choice((1, 1, 1, 1, 3))):
                tasks.create_task(sender.send_to(sender.node(), batch))
            await asyncio.sleep(TICK_S)

    async def ballast(self, tasks: asyncio.TaskGroup) -> None:
        """A few large calls make a block heavy, and the rest of its load is then run in parts with them."""
        while True:
            calls = (self.large(self.hold, BALLAST_BYTES) for _ in range(BALLAST_CALLS))
            batch = [self.rng.choice(self.keys).sign(call) for call in calls]
            tasks.create_task(self.sender.send_to(self.sender.node(), batch))
            await asyncio.sleep(BALLAST_GAP_S)

    async def oddities(self) -> None:
        """Races for one nonce, for one balance, with a cancel and with the clock."""
        rng, sender = self.rng, self.sender
        while True:
            signer = rng.choice(self.keys)
            nonce = next(signer.nonces)
            rivals = [signer.sign(self.transfer(), nonce) for _ in range(3)]
            regretted = signer.sign(self.transfer())
            hurried = signer.sign(self.transfer(), expires=int(time.time() * 1000) + rng.randint(0, 600))
            refill = signer.sign(api.Transfer(self.poor.address, str(POOR_FUNDS)))
            spends = [self.poor.sign(api.Transfer(signer.address, str(POOR_FUNDS // 2))) for _ in range(3)]
            racers = [*rivals, regretted, self.cancel(regretted), hurried, refill, *spends]
            large = signer.sign(self.large(self.probes[0], 600))
            racers += [large, self.cancel(large)]
            await asyncio.gather(*(sender.send_to(sender.node(), [signed]) for signed in racers))
            await asyncio.sleep(0.5)

    async def long_calls(self, probe: str) -> None:
        """Keeps one probe locked, with a long and a short call in its line, and cancels some."""
        rng, sender = self.rng, self.sender
        # Two outbid the payouts, so that calls land throughout. Theirs are the shorter, to leave units over.
        tip, lengths = (LEADING_TIP, LONG[:-1]) if probe in self.probes[1:3] else (0, LONG)
        while True:
            calls = [self.call(probe, rounds, tip) for rounds in (*rng.choices(lengths, k=2), SHORT)]
            await sender.send(calls)
            await sender.wait(calls, sender.held)
            if rng.random() < 0.25:
                await sender.send([self.cancel(rng.choice(calls))])
            await sender.wait(calls, sender.ended)
            await asyncio.sleep(rng.random())

    async def lines(self) -> None:
        """Starves the other computations of spare units, while a long line forms behind the hog."""
        sender = self.sender
        while True:
            hog = self.call(self.probes[0], HOG, HOG_TIP)
            await sender.send([hog])
            await sender.wait([hog], sender.held)
            line = []
            for _ in range(0, self.load.waiting, 100):
                line += [self.call(self.probes[0], SHORT) for _ in range(100)]
                await sender.send(line[-100:])
            await sender.send([self.cancel(signed) for signed in self.rng.sample(line, len(line) // 50)])
            await sender.wait(line, sender.ended)
            await asyncio.sleep(2)

    async def payouts(self) -> None:
        """Pays dividends, each with a second order under the same id and withdrawals behind it."""
        rng, sender = self.rng, self.sender
        while True:
            name = f"{rng.getrandbits(48):012x}"
            order = {"id": name, "kind": "Dividend", "amount": rng.randint(10**9, 10**10)}
            self.commands.dividends.setdefault(self.treasury.fund, []).append(name)
            basis = await sender.basis(self.treasury, self.treasury.fund)
            units = await self.simulate(self.order(order, basis, UNLIMITED))
            await self.simulate(self.order(order, basis, units - 100))
            # One in four runs out of units near its end, and then the second order is the one that pays.
            first = self.funder.sign(
                self.order(order, basis, units + rng.choice((-100, 0, 100, 100)), DIVIDEND_TIP)
            )
            await sender.send([first])
            behind = [self.funder.sign(self.order(order, basis, units + 100, DIVIDEND_TIP))]
            for n in range(self.load.waiting // 20):
                kind = {"Withdrawal": {"to": self.accounts[1 + n // 2 % KEYS]}}
                withdrawal = {"id": f"{name}-{n // 2}", "kind": kind, "amount": 1000 + n // 2}
                behind.append(self.funder.sign(self.order(withdrawal, basis, 250)))
            self.calls += [first.id, behind[0].id]
            await sender.send(behind)
            await sender.wait([first, *behind], sender.ended)
            await asyncio.sleep(3)
