"""Two issuers that pay interest in their tokens by long calls, while the holders go on sending them."""

import asyncio
import os

from . import api
from .probe import Work, probe_code
from .record import Signed
from .sender import Sender
from .tokens import ISSUE, PAY
from .wire import Signer, address, contract_address, raw_address

TOKEN_RULES = 6
IDLE_HOLDERS, ROUNDS, MAX_UNITS = 120, 3000, 100_000
POOR_TOKENS = 10**6
LEVELS: tuple[api.Level, ...] = ("confirmed", "final")


class Issuers:
    def __init__(self, sender: Sender, keys: list[Signer], poor: Signer, tip: int) -> None:
        self.sender, self.rng, self.keys, self.poor, self.tip = sender, sender.rng, keys, poor, tip
        self.tokens: list[str] = []
        self.holders = [key.address for key in keys] + [address(os.urandom(32)) for _ in range(IDLE_HOLDERS)]

    async def set_up(self) -> None:
        author = self.keys[0]
        deployments = [author.sign(api.Deploy(probe_code("issuer"), [])) for _ in range(2)]
        await self.sender.settle(deployments)
        tokens = [contract_address(signed.transaction) for signed in deployments]
        self.holders += tokens
        holders = b"".join(map(raw_address, self.holders)).hex()
        issues = (api.Call(token, ISSUE, holders, "0", MAX_UNITS, str(self.tip)) for token in tokens)
        await self.sender.settle(list(map(author.sign, issues)))
        self.tokens = tokens

    def payout(self, token: str) -> Signed:
        """Some fail by choice, and some do not accept what is attached."""
        rng = self.rng
        work = Work(
            ROUNDS, rng.random() < 0.15, rng.getrandbits(64), rng.randint(1, 999), rng.choice(self.holders)
        )
        attached = rng.choice([None, *(api.Tokens(it, str(rng.randint(1, 10**6))) for it in self.tokens)])
        call = api.Call(token, PAY, work.encode(), "0", MAX_UNITS, str(self.tip), tokens=attached)
        return rng.choice(self.keys).sign(call)

    def transfers(self) -> list[Signed]:
        """Some go to a new holder or to an issuer, and the poor key's three together overdraw."""
        rng, token = self.rng, self.rng.choice(self.tokens)
        payees = [*rng.choices(self.holders, k=2), *[token] * (rng.random() < 0.3)]
        if rng.random() < 0.1:
            payees.append(address(os.urandom(32)))
        sent = [(rng.choice(self.keys), to, rng.randint(1, 10**6)) for to in payees]
        sent.append((rng.choice(self.keys), self.poor.address, POOR_TOKENS))
        sent += [(self.poor, rng.choice(self.holders), POOR_TOKENS // 2)] * 3
        return [key.sign(api.TransferToken(to, token, str(amount))) for key, to, amount in sent]

    async def trade(self) -> None:
        sender, rng = self.sender, self.rng
        while True:
            asked = [None, self.poor.address, *self.tokens, *rng.choices(self.holders, k=4)]
            reads = (
                sender.client.token(sender.node(), rng.choice(LEVELS), rng.choice(self.tokens), it)
                for it in asked
            )
            await asyncio.gather(sender.send_to(sender.node(), self.transfers()), *reads)
            await asyncio.sleep(0.25)

    async def payday(self) -> None:
        sender = self.sender
        if not self.tokens:
            if (await sender.from_any(sender.client.chain)).rules < TOKEN_RULES:
                await asyncio.sleep(1)
                return
            await self.set_up()
        async with asyncio.TaskGroup() as tasks:
            trading = tasks.create_task(self.trade())
            calls = [self.payout(token) for token in (*self.tokens, self.rng.choice(self.tokens))]
            await sender.send(calls)
            await sender.wait(calls, sender.held)
            if self.rng.random() < 0.3:
                regretted = self.rng.choice(calls).transaction
                key = next(key for key in self.keys if key.address == regretted.sender)
                await sender.send([key.sign(api.Cancel(regretted.nonce))])
            await sender.wait(calls, sender.ended)
            await asyncio.gather(*(sender.client.lookup(sender.node(), signed.id) for signed in calls))
            # These outbid the dividends, which need their turn too.
            await sender.pass_blocks(15)
            trading.cancel()
