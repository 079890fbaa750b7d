"""A cooperative whose staff overstep their powers, and whose officers approve bad lists.

The record has only what was properly ordered. So anything else that takes effect shows in the books, in the
members' balances, or in the next dividend.
"""

import os
from pathlib import Path

from . import api
from .commands import totals
from .cooperative import CLAIMANTS, Cooperative
from .holders import DAY_MS
from .society import new_name
from .wire import Signer, address

FEES = 10**10
SHARES_A_DAY, MOVED = 1000, 600
NEAR_MIDNIGHT_MS = 1_800_000


class Staffed(Cooperative):
    async def set_up(self, funder: Signer) -> None:
        await super().set_up(funder)
        self.clerk, self.registrar = self.key("clerk"), self.key("registrar")
        clerk, registrar = staff = [self.make_key(path) for path in (self.clerk, self.registrar)]
        await self.sender.settle([funder.sign(api.Transfer(to, str(FEES))) for to in staff])
        self.since = max(self.since, self.sender.height)
        await self.enact("appoint", self.fund, clerk, "--clerk")
        limits = "--changes-a-day", "100", "--shares-a-day", str(SHARES_A_DAY)
        await self.enact("appoint", self.fund, registrar, "--registrar", *limits)
        self.last_day = 0

    async def attempt(self, keys: list[Path], *words: str | Path) -> None:
        for key in keys:
            await self.commands.run(await self.informed_node(), *words, key=key)

    async def sell_shares(self, takes_effect: bool) -> None:
        """The day's limit has room for one sale. A second only makes a proposal."""
        buyer = self.rng.choice(self.claimants)
        shares = self.shares | {buyer: self.shares[buyer] + MOVED}
        sheet = self.file(f"member,shares\n{buyer},{shares[buyer]}\n")
        options = "--changes", "--yes", *totals(shares.values())
        await self.crash_and_repeat("import", self.fund, sheet, *options, key=self.registrar)
        self.shares = shares if takes_effect else self.shares

    async def overstep(self) -> None:
        day, time_ms = divmod(self.sender.time_ms, DAY_MS)
        if time_ms < DAY_MS - NEAR_MIDNIGHT_MS:
            if day > self.last_day:
                await self.sell_shares(takes_effect=True)
            self.last_day = day
            await self.sell_shares(takes_effect=False)
        member, stranger = self.rng.choice(list(self.shares)[CLAIMANTS:]), address(os.urandom(32))
        await self.insist("rekey", self.fund, member, stranger, key=self.registrar)
        for key in (self.clerk, self.keys[0], self.clerk):
            await self.insist("withdraw", self.fund, stranger, "1", "--id", stranger[-12:], key=key)
        await self.attempt([self.registrar], "withdraw", self.fund, stranger, "1", "--id", stranger[-12:])

    async def approve_bad_lists(self) -> None:
        one, other = self.claimants[:2]
        for second, rows, total in ((other, 2, 4), (other, 3, 3), (one, 2, 3), ("nobody", 2, 3)):
            sheet = self.file(f"member,amount\n{one},1\n{second},2\n")
            totals = "--rows", str(rows), "--total", str(total)
            await self.attempt(self.keys, "pay", self.fund, sheet, "--id", new_name(), *totals)

    async def mistakes(self) -> None:
        await self.overstep()
        await self.approve_bad_lists()
        await self.payouts()
