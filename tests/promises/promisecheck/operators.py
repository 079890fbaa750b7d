"""The operators, who change the chain's producers and its price by their commands."""

import asyncio
import json
from collections.abc import Awaitable, Callable

from . import api, disks, machines
from .client import now
from .commands import Commands
from .devnet import Devnet
from .record import Changed, Trouble

STALL_S = 5
NOTICE_S = 90
NEEDS_OPERATOR = 78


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

    async def restart_without(self, leavers: list[int]) -> None:
        """An emergency restart. The signers lose power after each step, and the lost come back meanwhile."""
        net, before = self.net, await self.chain()
        seats = [seat for seat in before.producers if seat.key in map(net.address, leavers)]
        net.kill(leavers)
        await asyncio.sleep(STALL_S)
        signers = net.producers = [node for node in net.producers if node not in leavers]
        net.kill(signers)
        confirmed = self.client.highest

        async def step(node: int, *words: str) -> str:
            output = await asyncio.to_thread(net.operate, node, "chain", "restart", *words)
            await asyncio.to_thread(machines.cut_power, net.homes[node])
            return output

        def terms(node: int) -> list[str]:
            return ["--without", *(seat.key for seat in seats), "--marks", str(disks.marks(net.homes[node]))]

        (hash,) = {json.loads(await step(node, "plan", *terms(node)))["hash"] for node in signers}
        pledges = [str(self.commands.folder / f"{node}.pledge") for node in signers]
        for node, pledge in zip(signers, pledges, strict=True):
            await step(node, "sign", *terms(node), "--hash", hash, "--out", pledge)
        self.client.add(
            Changed(before.epoch + 1, {"restart": [seat.id for seat in seats]}, confirmed - 1, hash)
        )
        net.start(leavers)

        async def accept(node: int) -> None:
            if node not in signers:
                await self.await_refusal(node)
            await step(node, "accept", "--hash", hash, *pledges)
            net.start([node])

        await asyncio.gather(*map(accept, self.client.nodes))
        await self.chain(lambda chain: chain.epoch > before.epoch)

    async def await_refusal(self, node: int) -> None:
        """A node must stop at a restart that its operator has not accepted."""
        process, deadline = self.net.processes[node], now() + NOTICE_S
        while (status := process.poll()) is None and now() < deadline:
            await asyncio.sleep(0.1)
        if status != NEEDS_OPERATOR:
            self.client.add(
                Trouble(node, f"its exit status at a restart that it had not accepted is {status}")
            )
        process.kill()
        self.net.processes.pop(node).wait()
