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

    def upgrades(self, contract: str, is_callable: bool) -> list[Signed]:
        """Exactly one of them lands: a stranger's cannot, and the last fails only if it comes too late."""
        old, new = (wide_code((self.version + n) % VERSIONS, is_callable) for n in range(2))

        def upgrade(failing: float) -> api.Upgrade:
            terms = contract, "work", self.work(LONG, failing), "0", MAX_UNITS, str(self.tip)
            return api.Upgrade(*terms, replaces=code_hash(old), code=new)

        return [self.users[0].sign(upgrade(0)), self.author.sign(upgrade(0.5)), self.author.sign(upgrade(0))]

    async def release(self) -> None:
        sender, (_, callee, large) = self.sender, self.contracts
        sent = [*self.relays(4), *self.relays(1, LONG), *self.upgrades(callee, True)]
        sent += [self.call(large, "spread", self.work(LONG), memory) for memory in (SPREAD_MIB, None)]
        sent += [*self.upgrades(large, False), self.call(large, "note", self.work(SHORT))]
        await sender.send(sent)
        for _ in range(6):
            await sender.send(more := self.relays(2))
            sent += more
            await asyncio.sleep(0.2)
        await sender.wait(sent, sender.ended)
        await asyncio.gather(*(sender.client.lookup(sender.node(), signed.id) for signed in sent))
        self.version += 1
        # These outbid everything else, which needs its turn too.
        await sender.pass_blocks(20)
