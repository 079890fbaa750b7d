"""Asks every node about everything, during the load and once more when all has ended."""

import asyncio
import os

from . import abi, api
from .client import now
from .record import Unserved
from .sender import PATIENCE_S
from .wire import address
from .workload import Workload

ROUNDS_PER_S = 60
THOROUGH_NODES = 4
BLOCKS_AFTER_A_SYNC = 5
BALANCES_PER_REQUEST = 20_000
CALLS_LOOKED_UP = 3000
EXPORT_GAP_S = 2
BLOCKS_AT_ONCE = 4
HISTORY_PATIENCE_S = 90


class Reader:
    def __init__(self, workload: Workload, first_height: int, fee_account: list[str]) -> None:
        self.workload, self.sender, self.client = workload, workload.sender, workload.sender.client
        self.rng, self.commands = workload.rng, workload.commands
        small = [contract for society in workload.societies for contract in society.treasury.interfaces]
        self.contracts = [workload.treasury.fund, *workload.probes, workload.orphanage, *small]
        self.contracts += workload.authors.contracts
        self.probes = [*workload.probes, *workload.authors.contracts]
        self.others = [*workload.accounts, *self.contracts, *fee_account]
        self.first_height = first_height

    async def read(self, node: int) -> None:
        """Reads one node for ever. It asks again soon after a failure, to catch a restart's first answers."""
        client, sender, workload, rng = self.client, self.sender, self.workload, self.rng
        histories: set[int] = set()
        while True:
            at: api.Level = rng.choice(("confirmed", "final"))
            status = await client.status(node)
            if status and status.ready and status.first_height not in histories:
                histories.add(status.first_height)
                await self.read_after_a_sync(node, status.first_height)
            society, fund = rng.choice(workload.societies), workload.treasury.fund
            sample = [*rng.sample(workload.members, 15), *rng.sample(self.others, 15), fund]
            sample += rng.sample(society.accounts, 10)
            await client.balances(node, at, sample)
            await client.account(node, at, rng.choice((fund, rng.choice(self.contracts))))
            await client.probe(node, at, rng.choice(rng.choice((self.probes, workload.authors.contracts))))
            contract, method, args = society.question(status.final_height if status else 0)
            data = abi.encode_input(society.treasury.interfaces[contract], method, args)
            await client.view(node, at, contract, method, data)
            calls = [id for id in workload.calls[-300:] if id in sender.signed] or sender.ids
            ids = [rng.choice(among) for among in (sender.ids, sender.ids[-300:], calls)]
            for id in ids:
                await client.lookup(node, id)
            if rng.random() < 0.2:
                await client.block(node, rng.randint(self.first_height, sender.height))
                await client.double_votes(node)
                await client.chain(node)
                await client.storage(node, rng.choice(self.probes))
                await client.outcomes(node, ids)
                transaction = sender.signed[rng.choice(ids)].transaction
                await client.nonce(node, transaction.sender, transaction.nonce)
            if rng.random() < 0.05:
                await client.proof(node, rng.choice([*sample, address(os.urandom(32))]))
            await asyncio.sleep(len(client.nodes) / ROUNDS_PER_S if node in client.answering else 0.05)

    async def read_after_a_sync(self, node: int, first_height: int) -> None:
        """A node's first blocks hold copies of transactions whose ends it never saw."""
        for height in range(max(first_height, self.first_height), first_height + BLOCKS_AFTER_A_SYNC):
            if archived := await self.client.block(node, height):
                failed = [outcome.id for outcome in archived.outcomes if outcome.status == "failed"]
                for id in [id for id in archived.repeats + failed if id in self.sender.signed][:10]:
                    await self.client.lookup(node, id)

    def small_dividends(self) -> list[tuple[str, str]]:
        funds = (society.treasury.fund for society in self.workload.societies)
        return [(fund, id) for fund in funds for id in self.commands.dividends.get(fund, [])]

    async def export(self) -> None:
        while True:
            if dividends := self.small_dividends():
                await self.commands.export(self.sender.node(), *self.rng.choice(dividends), calm=False)
            await asyncio.sleep(EXPORT_GAP_S)

    async def last_look(self, node: int) -> bool:
        """Reads the accounts once the node has caught up, and tells whether it did."""
        client, workload = self.client, self.workload
        height, deadline = self.sender.height, now() + PATIENCE_S
        while not ((status := await client.status(node)) and status.ready and status.final_height > height):
            if now() > deadline:
                return False
            await asyncio.sleep(0.2)
        everyone = self.others + [account for society in workload.societies for account in society.accounts]
        everyone += workload.holders.accounts
        # The first dividends are by now older than the register, and than the history of a wiped node.
        dividends, fund = self.small_dividends()[:2], workload.treasury.fund
        if node < THOROUGH_NODES or node in self.sender.doomed:
            everyone += workload.members
            dividends += [(fund, id) for id in self.commands.dividends.get(fund, [])[:1]]
        for dividend in dividends:
            await self.commands.export(node, *dividend, calm=True)
        for start in range(0, len(everyone), BALANCES_PER_REQUEST):
            await client.balances(node, "final", everyone[start : start + BALANCES_PER_REQUEST])
        for probe in self.probes:
            await client.probe(node, "final", probe)
        await client.proof(node, self.rng.choice(workload.members))
        await client.double_votes(node)
        await self.read_history(node, height)
        return True

    async def read_history(self, node: int, last: int) -> None:
        """Fetches every block of the run, and gives up when the node has served no new one for long."""
        lacking, since = list(range(self.first_height + 1, last + 1)), now()
        while lacking and now() < since + HISTORY_PATIENCE_S:
            asked, rest = lacking[:BLOCKS_AT_ONCE], lacking[BLOCKS_AT_ONCE:]
            served = await asyncio.gather(*(self.client.block(node, height) for height in asked))
            lacking = rest + [height for height, block in zip(asked, served, strict=True) if not block]
            if any(served):
                since = now()
            else:
                await asyncio.sleep(0.2)
        self.client.add(Unserved(node, sorted(lacking)))

    async def look_up_calls(self) -> None:
        """Fetches the outputs of the calls, or of a sample if there are many."""
        calls = self.workload.calls
        asked = [(self.sender.node(), id) for id in self.rng.sample(calls, min(len(calls), CALLS_LOOKED_UP))]
        for start in range(0, len(asked), 50):
            await asyncio.gather(*(self.client.lookup(node, id) for node, id in asked[start : start + 50]))
        await asyncio.gather(*map(self.client.status, self.client.nodes))
