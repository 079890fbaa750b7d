"""Questions to which a node that has slept, or never saw a transaction, is tempted to give a wrong answer."""

import asyncio
import os
import time

from . import api
from .record import Cancelled
from .wire import Signer, address
from .workload import Workload

FUNDS = 10**9
GAP_S = 0.5
EXPIRY_MS = 2500


class Latecomers:
    def __init__(self, workload: Workload) -> None:
        self.workload, self.sender, self.client = workload, workload.sender, workload.sender.client
        self.chain, self.window_s = workload.funder.chain, workload.params.window_s
        self.claims: list[tuple[int, bool, str]] = []

    async def come(self, tasks: asyncio.TaskGroup) -> None:
        while True:
            tasks.create_task(self.ask_everyone())
            await asyncio.sleep(GAP_S)

    async def ask_everyone(self) -> None:
        """Funds a new key, and a window later asks every node. A paused one finds these when it wakes."""
        sender, client, key = self.sender, self.client, Signer(os.urandom(32), self.chain)
        expires = int(time.time() * 1000) + EXPIRY_MS
        funding = self.workload.funder.sign(api.Transfer(key.address, str(FUNDS)), expires=expires)
        await sender.send_to(sender.node(), [funding])
        for _ in range(EXPIRY_MS // 50):
            await asyncio.sleep(0.05)
            if funding.id in sender.ended:
                break
        else:
            return
        await asyncio.sleep(self.window_s + 0.1)
        spend = key.sign(api.Transfer(self.workload.accounts[1], "1"))

        async def ask(node: int) -> None:
            await asyncio.gather(
                client.lookup(node, funding.id),
                client.account(node, sender.rng.choice(("confirmed", "final")), key.address),
                sender.send_to(node, [funding, spend]),
            )

        await asyncio.gather(*map(ask, client.nodes))

    async def cancel(self) -> None:
        """Races `cancel --nonce` through one node against a transfer through another.

        The command signs for itself, so this key and its transfer stay out of the model.
        """
        sender, commands, rng = self.sender, self.workload.commands, self.sender.rng
        (key, path), payee = commands.new_key("canceller", self.chain), address(os.urandom(32))
        await sender.settle([self.workload.funder.sign(api.Transfer(key.address, str(FUNDS)))])
        holder, node = rng.sample(self.client.nodes, 2)

        async def send_late() -> None:
            await asyncio.sleep(rng.choice((0, 0.1, 0.3, 2)))
            body = [key.sign(api.Transfer(payee, "1"), nonce=7).transaction]
            await self.client.request(holder, "/v1/transactions", api.Submitted, body)

        cancelling = commands.run(node, "--nonce", "7", "--json", key=path, kill_after=20, group="cancel")
        output, _ = await asyncio.gather(cancelling, send_late())
        self.claims.append((node, output is not None, payee))

    async def look_back(self) -> None:
        balances = await self.sender.later_balances([payee for _, _, payee in self.claims])
        for (node, claimed, _), balance in zip(self.claims, balances, strict=True):
            self.client.add(Cancelled(node, claimed, balance != 0))
