"""The steps of a restart, on the homes of stopped nodes."""

import asyncio
from pathlib import Path

import msgspec

from . import disks, machines
from .devnet import Devnet


class Assembled(msgspec.Struct):
    hash: str
    committee: str
    epoch: int
    height: int


class Restart:
    def __init__(self, net: Devnet, cuts_power: bool) -> None:
        self.net, self.cuts_power, self.file = net, cuts_power, net.homes[0].with_suffix(".restart")

    async def step(self, node: int, *words: str | Path) -> str:
        output = await asyncio.to_thread(self.net.operate, node, "chain", "restart", *words)
        if self.cuts_power:
            await asyncio.to_thread(machines.cut_power, self.net.homes[node])
        return output

    async def assemble(self, *options: str) -> Assembled:
        """From the cards of all producers."""
        homes, cards = self.net.homes, []
        for node in self.net.producers:
            cards.append(self.file.with_suffix(f".{node}.card"))
            await self.step(node, "card", "--marks", disks.marks(homes[node]), "--out", cards[-1])
        output = await self.step(self.net.producers[0], "assemble", "--out", self.file, *options, *cards)
        return msgspec.json.decode(output, type=Assembled)

    async def join(self, node: int, made: Assembled) -> None:
        marks = disks.marks(self.net.homes[node])
        await self.step(node, "join", "--marks", marks, "--hash", made.hash, self.file)
