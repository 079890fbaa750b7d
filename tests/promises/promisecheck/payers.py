"""Payments through the project's own two clients, which are given every node and choose among them.

They sign for themselves, so their keys stay out of the model. Each pays a new address, whose final balance
shows what really happened.
"""

import asyncio
import os
from asyncio.subprocess import PIPE
from pathlib import Path

from . import api
from .client import now
from .record import Paid
from .sender import PATIENCE_S
from .wire import address
from .workload import FUNDS, Workload

PAYMENTS_AT_ONCE, GAP_S, TRIES = 8, 0.3, 3


class Payers:
    def __init__(self, workload: Workload, web_client: Path) -> None:
        self.workload, self.sender, self.commands = workload, workload.sender, workload.commands
        self.web_client, self.coin = web_client, 10**workload.params.decimals
        self.claims: list[tuple[str, str, str, float]] = []
        self.key: Path | None = None

    def urls(self) -> str:
        urls = self.sender.client.urls
        return ",".join(self.sender.rng.sample(urls, len(urls)))

    async def set_up(self) -> None:
        signer, self.key = self.commands.new_key("payer", self.workload.funder.chain)
        await self.sender.settle([self.workload.funder.sign(api.Transfer(signer.address, str(FUNDS)))])

    async def by_command(self) -> None:
        """The Rust client. A command that fails is run again with the same id, which must not pay twice."""
        payee, began, said = address(os.urandom(32)), now(), "unknown"
        words = (payee, "1", "--id", os.urandom(8).hex(), "--json")
        for _ in range(TRIES):
            if await self.commands.run(self.urls(), *words, key=self.key, group="transfer"):
                said = "succeeded"
                break
        self.claims.append(("Rust", payee, said, now() - began))
        await asyncio.sleep(GAP_S)

    async def by_script(self, over: asyncio.Event) -> None:
        """The TypeScript client. One lasts for the whole run, with all that it has learnt of the nodes."""
        words = (Path(__file__).with_name("payer.mjs"), self.web_client, self.urls(), str(self.key))
        script = await asyncio.create_subprocess_exec("node", *words, str(self.coin), stdin=PIPE, stdout=PIPE)
        assert script.stdin and script.stdout
        began: dict[str, float] = {}
        try:
            while began or not over.is_set():
                while len(began) < PAYMENTS_AT_ONCE and not over.is_set():
                    began[payee := address(os.urandom(32))] = now()
                    script.stdin.write(f"{payee}\n".encode())
                    await asyncio.sleep(GAP_S / PAYMENTS_AT_ONCE)
                if began:
                    line = await asyncio.wait_for(script.stdout.readline(), PATIENCE_S)
                    payee, said = line.decode().split()
                    self.claims.append(("TypeScript", payee, said, now() - began.pop(payee)))
        finally:
            if script.returncode is None:
                script.kill()
            await script.wait()

    async def look_back(self) -> None:
        balances = await self.sender.later_balances([payee for _, payee, _, _ in self.claims])
        for (client, payee, said, took_s), balance in zip(self.claims, balances, strict=True):
            self.sender.client.add(Paid(client, payee, said, took_s, self.coin, balance))
