"""Sends transactions, and follows the final blocks to learn which have ended.

A transaction that a lasting disk has acknowledged is never sent again to rescue it: that would hide its loss.
"""

import asyncio
import random
from collections.abc import Awaitable, Callable, Sequence
from functools import partial
from typing import TypeVar

from . import abi, api
from .client import Client, NotFound, now
from .record import Archived, Signed, Treasury
from .wire import Signer

T = TypeVar("T")
BATCH = 500
BLOCKS_AT_ONCE = 8
PATIENCE_S = 180


class Stalled(Exception):
    """The chain made no progress that the run needs."""


class Sender:
    def __init__(self, client: Client, doomed: list[int], rng: random.Random) -> None:
        self.client = client
        self.doomed = doomed
        self.rng = rng
        self.signed: dict[str, Signed] = {}
        self.ids: list[str] = []
        self.owed: set[str] = set()
        """What a lasting disk or a block holds, and so must still end."""
        self.held: set[str] = set()
        self.ended: set[str] = set()
        self.height = 0
        self.time_ms = 0
        """The height and the time of the last archived block."""
        self.open_of_others: set[str] = set()

    def begin_again(self, height: int) -> None:
        """Forgets the blocks after `height`, since a restored chain may have others."""
        for ids in (self.owed, self.held, self.ended, self.open_of_others):
            ids.clear()
        self.client.digests.clear()
        self.client.gone.clear()
        self.height = self.client.highest = height

    def node(self) -> int:
        """Before the load, nothing else asks a node again, and `send` needs one whose disk will last."""
        answering = self.client.answering
        return self.rng.choice(sorted(answering) if answering.difference(self.doomed) else self.client.nodes)

    async def from_any(self, ask: Callable[[int], Awaitable[T | None]]) -> T:
        deadline = now() + PATIENCE_S
        while (reply := await ask(self.node())) is None:
            if now() > deadline:
                raise Stalled(f"no node answered for {PATIENCE_S} s")
            await asyncio.sleep(0.1)
        return reply

    async def basis(self, treasury: Treasury, contract: str) -> abi.Json:
        """What an approval for `contract` names, on a final state that has all that has ended so far."""
        since, path = self.height, f"/v1/contracts/{contract}/view?at=final"

        async def ask(node: int) -> api.View | None:
            reply = await self.client.found(node, path, api.View, {"method": "basis", "input": ""})
            return reply if reply and reply.height >= since else None

        return abi.decode_output(treasury.interfaces[contract], "basis", (await self.from_any(ask)).output)

    async def later_balances(self, addresses: list[str]) -> list[int]:
        """Final balances after all that has ended so far. They stay out of the record."""
        since, found = self.height, []

        async def ask(some: list[str], node: int) -> api.Balances | None:
            reply = await self.client.request(node, "/v1/balances", api.Balances, {"addresses": some})
            return reply if reply and reply.height > since else None

        for start in range(0, len(addresses), BATCH):
            found += (await self.from_any(partial(ask, addresses[start : start + BATCH]))).balances
        return [int(balance) for balance in found]

    async def order(self, signer: Signer, action: api.Guard | api.Upgrade) -> Signed:
        """Signs an order. From rules 6 on it names a final state that has all that has ended so far."""
        since, request = self.height, {"sender": signer.address, "action": action}

        async def ask(node: int) -> api.OrderTerms | None:
            try:
                reply = await self.client.request(
                    node, "/v1/basis?at=final", api.OrderTerms, request, may_lack=True
                )
            except NotFound:
                return api.OrderTerms(since, None, None)
            return reply if reply and reply.height >= since else None

        terms = await self.from_any(ask)
        if terms.basis and isinstance(action, api.Guard) and action.motion["order"]["type"] == "take_back":
            order = action.motion["order"] | {"most": str(2**128 - 1)}
            action = api.Guard(action.motion | {"order": order}, action.approval)
        return signer.sign(action, expires=terms.expires if terms.basis else None, basis=terms.basis)

    def note(self, batch: Sequence[Signed]) -> None:
        for signed in batch:
            if signed.id not in self.signed:
                self.signed[signed.id] = signed
                self.ids.append(signed.id)
                self.client.add(signed)

    async def send_to(self, node: int, batch: Sequence[Signed], query: str = "") -> list[Signed]:
        """Returns those that are worth sending again."""
        self.note(batch)
        settled = set()
        for verdict in await self.client.submit(node, batch, query):
            if verdict.verdict in ("refused", "unknown"):
                # The sender's first money may still be on its way.
                if verdict.code not in ("busy", "not_ready", "in_doubt", "cannot_pay"):
                    settled.add(verdict.id)
            elif node not in self.doomed:
                settled.add(verdict.id)
                if verdict.id not in self.ended:
                    self.owed.add(verdict.id)
        return [signed for signed in batch if signed.id not in settled]

    async def send(self, transactions: Sequence[Signed]) -> None:
        """Tries nodes until each transaction is refused or on a disk that will last."""
        for start in range(0, len(transactions), BATCH):
            batch = transactions[start : start + BATCH]
            while batch := await self.send_to(self.node(), batch):
                await asyncio.sleep(0.05)

    async def wait(self, transactions: Sequence[Signed], reached: set[str]) -> None:
        while any(signed.id in self.owed and signed.id not in reached for signed in transactions):
            await asyncio.sleep(0.05)

    async def pass_blocks(self, count: int) -> None:
        until = self.height + count
        while self.height < until:
            await asyncio.sleep(0.05)

    async def settle(self, transactions: Sequence[Signed]) -> None:
        await self.send(transactions)
        await self.wait(transactions, self.ended)

    async def archive(self) -> None:
        """Records every final block after `height`, each from whichever node serves it."""
        while True:
            count = min(max((self.client.highest - self.height) // 2, 1), BLOCKS_AT_ONCE)
            heights = range(self.height + 1, self.height + 1 + count)
            for archived in await asyncio.gather(*(self.client.block(self.node(), it) for it in heights)):
                if not archived:
                    await asyncio.sleep(0.04)
                    break
                self.take(archived)

    def take(self, archived: Archived) -> None:
        self.count_others(archived)
        block = archived.block
        block.transactions = [id for id in block.transactions if id in self.signed]
        block.parked = [id for id in block.parked if id in self.signed]
        archived.outcomes = [outcome for outcome in archived.outcomes if outcome.id in self.signed]
        archived.repeats = [id for id in archived.repeats if id in self.signed]
        self.client.add(archived)
        for outcome in archived.outcomes:
            self.held.add(outcome.id)
            if outcome.status in api.ENDED:
                self.ended.add(outcome.id)
                self.owed.discard(outcome.id)
            else:
                self.owed.add(outcome.id)
        losers = set(archived.repeats) - self.held
        self.held |= losers
        self.ended |= losers
        self.owed -= losers
        self.height, self.time_ms = block.height, block.time

    def count_others(self, archived: Archived) -> None:
        for outcome in (outcome for outcome in archived.outcomes if outcome.id not in self.signed):
            if outcome.status in api.ENDED:
                archived.other_fees += int(outcome.fee)
                self.open_of_others.discard(outcome.id)
            else:
                self.open_of_others.add(outcome.id)
        archived.others_open = bool(self.open_of_others)
