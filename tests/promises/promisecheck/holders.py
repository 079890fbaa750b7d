"""Members who claim accounts, pay from them and change their keys, and the board that guards them.

Whatever could race is sent at once through different nodes. The model judges by the order in the blocks.
"""

import asyncio
import itertools
import os

from . import api
from .abi import Json
from .record import Signed
from .society import Society
from .wire import Signer, member_account

ALLOWANCE_UNITS = 600
"""It runs out in the middle of an account's story."""
DELAY_BLOCKS, INVITED_BLOCKS = 6, 40
DAY_MS = 86_400_000
CHANGE_LIFE_MS = 1_800_000
FIRST_NUMBER = 1_000_000
"""Above any that the register gives out."""


class Holders:
    def __init__(self, society: Society, oversteps: bool) -> None:
        self.oversteps = oversteps
        self.society, self.sender, self.rng, self.funder = (
            society,
            society.sender,
            society.rng,
            society.funder,
        )
        self.numbers = itertools.count(FIRST_NUMBER)
        self.accounts: list[str] = []
        """The sponsor's comes first."""

    async def set_up(self) -> None:
        self.guardian = self.society.treasury.register
        self.accounts.append(member_account(self.guardian, 0))
        amount = str(ALLOWANCE_UNITS * int(self.society.params.unit_price))
        allowance = await self.order("set_allowance", amount=amount, period_ms=30 * DAY_MS)
        await self.sender.settle([*self.society.fund(self.accounts), *allowance])

    async def order(self, type: str, **terms: Json) -> list[Signed]:
        """The two approvals that it needs."""
        order = {"type": type, **terms}
        motion = {"guardian": self.guardian, "until": self.sender.time_ms + 30 * DAY_MS, "order": order}
        officers = self.rng.sample(self.society.officers, 2)
        return [await self.sender.order(key, api.Guard(motion, 0)) for key in officers]

    def key(self, account: str | None = None) -> Signer:
        return Signer(os.urandom(32), self.funder.chain, self.rng.randrange(1, 2**30) * 256, account)

    def claim(self, inviter: Signer, key: Signer) -> Signed:
        once = self.key(key.address)
        proof = {"inviter": inviter.address, "invitation": inviter.invite(once)}
        return once.sign(api.Keys({"type": "claim", **proof, "key": key.own_address}))

    async def add(self, key: Signer, other: Signer) -> Signed:
        """From rules 7 on it names its key's turn."""
        sender, action = self.sender, api.Keys({"type": "add", "key": other.own_address})
        ring = await sender.from_any(lambda node: sender.client.keys(node, key.address))
        if ring.turns is None:
            return key.sign(action)
        turn = dict(zip(ring.keys, ring.turns, strict=True)).get(key.own_address, 0)
        return key.sign(action, expires=sender.time_ms + CHANGE_LIFE_MS, basis=api.Basis(turn, 0, 0))

    def pay(self, key: Signer) -> Signed:
        memo = f"März {self.rng.getrandbits(32)}"
        return key.sign(
            api.Transfer(self.rng.choice(self.accounts[1:4]), str(self.rng.randint(1, 999)), memo)
        )

    async def race(self, *racers: Signed) -> None:
        sender = self.sender
        await asyncio.gather(*(sender.settle([signed]) for signed in racers))
        await asyncio.gather(*(sender.client.lookup(sender.node(), signed.id) for signed in racers))
        accounts = [self.accounts[0], *self.accounts[-3:]]
        await sender.client.balances(sender.node(), "confirmed", accounts)
        await asyncio.gather(*(sender.client.keys(sender.node(), account) for account in accounts[1:]))

    async def pay_through_a_delay(self, *keys: Signer) -> None:
        until = self.sender.height + DELAY_BLOCKS + 2
        async with asyncio.TaskGroup() as tasks:
            while self.sender.height < until:
                tasks.create_task(self.race(*map(self.pay, keys)))
                await self.sender.pass_blocks(1)

    async def lifetime(self) -> None:
        race, pay, slot = self.race, self.pay, self.society.params.block_time_ms
        active, voided, absent = numbers = [next(self.numbers) for _ in range(3)]
        accounts = [member_account(self.guardian, number) for number in numbers]
        self.accounts += accounts
        inviter, (phone, rival, tablet, heir) = self.key(), (self.key(accounts[0]) for _ in range(4))

        def change(key: Signer, type: str, other: Signer | None = None) -> Signed:
            return key.sign(api.Keys({"type": type} | ({"key": other.own_address} if other else {})))

        # Both end in mid-slot, since the docs do not say on which side the very moment falls.
        expires, delay = (
            self.sender.time_ms + INVITED_BLOCKS * slot + slot // 2,
            DELAY_BLOCKS * slot + slot // 2,
        )
        first, second = await self.order(
            "invite", inviter=inviter.address, members=[[active, absent]], expires=expires, delay_ms=delay
        )
        await race(first, *self.society.fund([*accounts, phone.own_address, rival.own_address]))
        await race(self.claim(inviter, heir))
        await race(second)
        voiding = await self.order("void_invitations", members=[voided])
        await race(self.claim(inviter, phone), self.claim(inviter, rival), *voiding)

        async def take_back(*members: int) -> list[Signed]:
            to = self.society.stranger.address
            return await self.order("take_back", inviter=inviter.address, members=list(members), to=to)

        both = (phone, rival)
        added = [await self.add(key, tablet) for key in both]
        await race(
            *map(pay, both), *added, self.claim(inviter, self.key(accounts[1])), *await take_back(absent)
        )
        if self.rng.random() < 0.5:
            await race(*(change(key, "drop", key) for key in both), *map(pay, both * 3))
        else:
            await race(*(change(tablet, "drop", key) for key in both))
            if self.rng.random() < 0.3:
                await race(*(change(key, "object") for key in both))
            await self.pay_through_a_delay(*both)
        await race(*[await self.add(tablet, key) for key in both])
        await race(*await self.order("replace_keys", member=active, key=heir.own_address))
        if self.rng.random() < 0.5:
            await race(change(tablet, "object"))
            await race(*await self.order("replace_keys", member=active, key=self.key().address))
        await self.pay_through_a_delay(tablet, heir)
        while self.sender.time_ms < expires:
            await self.sender.pass_blocks(1)
        if self.oversteps:
            self.accounts.append(member_account(self.guardian, uninvited := next(self.numbers)))
            await race(*self.society.fund(self.accounts[-1:]))
            barred = ((active,), (uninvited,), (active, absent), (absent, uninvited))
            await race(*[approval for members in barred for approval in await take_back(*members)])
        await race(self.claim(inviter, self.key(accounts[2])), *await take_back(absent))
