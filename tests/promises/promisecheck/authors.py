"""Contracts that call each other, use large memory, make many events, and are upgraded meanwhile."""

import asyncio

from . import api
from .probe import SPREAD_MIB, Work, code_hash, wide_code
from .record import Signed
from .sender import Sender
from .wire import Signer, contract_address, raw_address

FUNDS, MAX_UNITS = 10**12, 40_000
SHORT, LONG = 1, 400_000
VERSIONS = 8


class Authors:
    def __init__(self, sender: Sender, author: Signer, users: list[Signer], tip: int) -> None:
        self.sender, self.rng, self.author, self.users, self.tip = sender, sender.rng, author, users, tip
        self.contracts: list[str] = []
        self.version = 0

    async def set_up(self) -> None:
        codes = (wide_code(0, is_callable) for is_callable in (False, True, False))
        deployments = [self.author.sign(api.Deploy(code, [], upgradable=True)) for code in codes]
        self.contracts = [contract_address(signed.transaction) for signed in deployments]
        await self.sender.settle(deployments)
        await self.sender.settle([self.author.sign(api.Transfer(to, str(FUNDS))) for to in self.contracts])

    def work(self, rounds: int, failing: float = 0.2) -> str:
        rng, payee = self.rng, self.rng.choice(self.users).address
        return Work(rounds, rng.random() < failing, rng.getrandbits(64), rng.randint(1, 999), payee).encode()

    def call(self, contract: str, method: str, data: str, memory: int | None = None) -> Signed:
        call = api.Call(contract, method, data, "5", MAX_UNITS, str(self.tip), memory)
        return self.rng.choice(self.users).sign(call)

    def relays(self, count: int, rounds: int = SHORT) -> list[Signed]:
        caller, callee, _ = self.contracts
        inputs = (self.work(rounds) + self.work(SHORT) + raw_address(callee).hex() for _ in range(count))
        return [self.call(caller, "relay", data) for data in inputs]

    async def upgrade(self, contract: str, is_callable: bool) -> None:
        """A stranger's cannot land, and of two copies of the author's, at most one does."""
        old, new = (wide_code((self.version + n) % VERSIONS, is_callable) for n in range(2))

        def upgrade(failing: float) -> api.Upgrade:
            terms = (
                contract,
                "work",
                self.work(SHORT if is_callable else LONG, failing),
                "0",
                MAX_UNITS,
                str(self.tip),
            )
            return api.Upgrade(*terms, replaces=code_hash(old), code=new)

        while True:
            copy = upgrade(0.5)
            orders = [(self.users[0], upgrade(0)), (self.author, copy), (self.author, copy)]
            sent = [await self.sender.order(*it) for it in orders]
            await self.sender.settle(sent)
            await asyncio.gather(*(self.sender.client.lookup(self.sender.node(), it.id) for it in sent))
            if await self.code_hash(contract) == code_hash(new):
                return

    async def code_hash(self, contract: str) -> str:
        since = self.sender.height

        async def ask(node: int) -> api.Code | None:
            reply = await self.sender.client.found(node, f"/v1/contracts/{contract}?at=final", api.Code)
            return reply if reply and reply.height >= since else None

        return (await self.sender.from_any(ask)).code_hash

    async def release(self) -> None:
        _, callee, large = self.contracts
        await asyncio.gather(self.upgrade(callee, True), self.upgrade(large, False), self.use())
        self.version += 1
        # These outbid everything else, which needs its turn too.
        await self.sender.pass_blocks(20)

    async def use(self) -> None:
        sender, large = self.sender, self.contracts[2]
        sent = [*self.relays(4), *self.relays(1, LONG)]
        sent += [self.call(large, "spread", self.work(LONG), memory) for memory in (SPREAD_MIB, None)]
        sent += [self.call(large, "note", self.work(SHORT))]
        await sender.send(sent)
        for _ in range(6):
            await sender.send(more := self.relays(2))
            sent += more
            await asyncio.sleep(0.2)
        await sender.wait(sent, sender.ended)
        await asyncio.gather(*(sender.client.lookup(sender.node(), signed.id) for signed in sent))
