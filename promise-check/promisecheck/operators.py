"""The operators, who change the chain's producers and its price by their commands."""

import json
from collections.abc import Awaitable, Callable

from . import api
from .commands import Commands
from .devnet import Devnet
from .record import Changed


class Operators:
    def __init__(self, net: Devnet, commands: Commands) -> None:
        self.net, self.commands, self.sender, self.client = net, commands, commands.sender, commands.client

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
