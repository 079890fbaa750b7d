"""The operators, who change the chain's producers and its price by their commands."""

import asyncio
import json
import re
from collections.abc import Awaitable, Callable

from . import api
from .client import now
from .commands import Commands
from .devnet import Devnet
from .record import Changed, Trouble
from .restart import Restart

STALL_S = 5
NOTICE_S = 90


class Operators:
    def __init__(self, net: Devnet, commands: Commands) -> None:
        self.net, self.sender, self.client = net, commands.sender, commands.client
        self.commands = Commands(commands.sender, net.program, commands.folder, commands.key)

    async def chain(self, wanted: Callable[[api.Chain], bool] = lambda _: True) -> api.Chain:
        async def ask(_: int) -> api.Chain | None:
            chain = await self.client.chain(self.net.spared)
            return chain if chain and wanted(chain) else None

        return await self.sender.from_any(ask)

    async def decide(self, words: list[str], change: object, fault: Callable[[], Awaitable[None]]) -> None:
        """The fault comes while the last approval is on its way."""
        before = await self.chain()
        first, *others, last = self.sender.rng.sample(self.net.producers, before.final_quorum)

        async def run(producer: int, *words: str) -> str:
            key = self.net.homes[producer] / "key.json"
            return await self.sender.from_any(
                lambda _: self.commands.run(self.net.spared, *words, key=key, group="chain")
            )

        proposal = json.loads(await run(first, "propose", *words, "--json"))["proposal"]
        for producer in others:
            await run(producer, "approve", proposal)
        undecided = self.client.highest
        await run(last, "approve", proposal, "--wait", "none")
        await fault()
        self.client.add(Changed(before.epoch + 1, change, undecided))
        await self.chain(lambda chain: chain.epoch > before.epoch)

    async def raise_price(self, fault: Callable[[], Awaitable[None]]) -> None:
        price = str(int((await self.chain()).params.unit_price) + 1)
        await self.decide(["--set", f"unit_price={price}"], {"params": {"unit_price": price}}, fault)

    async def replace(self, leaver: int, newcomer: int, fault: Callable[[], Awaitable[None]]) -> None:
        net, path = self.net, self.commands.folder / "card.json"
        seat = {"name": f"node{newcomer}", "key": net.address(newcomer)}
        path.write_text(json.dumps(seat | {"endpoint": net.endpoints[newcomer]}))
        await self.decide(["--add", str(path)], {"add_producer": seat}, fault)
        net.producers.append(newcomer)
        await self.decide(["--remove", net.address(leaver)], {"remove_producer": net.address(leaver)}, fault)
        net.producers.remove(leaver)

    async def restart_without(self, leavers: list[int]) -> None:
        """A lossless restart. The stayers lose power after each step, and the lost come back meanwhile."""
        net, before = self.net, await self.chain()
        seats = [seat for seat in before.producers if seat.key in map(net.address, leavers)]
        net.kill(leavers)
        await asyncio.sleep(STALL_S)
        stayers = net.producers = [node for node in net.producers if node not in leavers]
        net.kill(stayers)
        confirmed, restart = self.client.highest, Restart(net, cuts_power=True)
        made = await restart.assemble(*(f"--without={seat.key}" for seat in seats))
        change = {"restart": [seat.id for seat in seats]}
        self.client.add(Changed(before.epoch + 1, change, confirmed - 1, made.committee))
        net.start(leavers)

        async def join(node: int) -> None:
            if node not in stayers:
                await self.await_alert(node)
                net.kill([node])
            await restart.join(node, made)
            net.start([node])

        await asyncio.gather(*map(join, self.client.nodes))
        await self.chain(lambda chain: chain.epoch > before.epoch)

    async def await_alert(self, node: int) -> None:
        """A node must tell of a timeline that its operator has not joined."""
        deadline = now() + NOTICE_S
        while now() < deadline:
            answer = await self.client.exchange(node, "/metrics", None)
            if answer and re.search(rb"(?m)^marrowgate_other_timelines [1-9]", answer[1]):
                return
            await asyncio.sleep(0.2)
        self.client.add(Trouble(node, "it did not tell of a restart that it had not joined"))
