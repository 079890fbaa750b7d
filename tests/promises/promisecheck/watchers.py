"""Clients that follow a history or a contract's events from node to node, wait for a status, or count."""

import asyncio
import re

from . import api
from .client import now
from .record import Counted, EventsRead, Held, HistoryRead
from .workload import Workload

HOLD_MS = 5000
LAST_PAGES_S = 90
COUNTERS = {
    "streamed_blocks": "blocks that a node ran in parts",
    "rerun_blocks": "blocks whose parts a node ran in vain",
    "state_syncs": "state syncs",
}


class Watchers:
    def __init__(self, workload: Workload, spared: list[int]) -> None:
        self.workload, self.sender, self.client = workload, workload.sender, workload.sender.client
        self.rng, self.spared = workload.rng, spared
        self.cursors: dict[str, str] = {}

    def paths(self) -> list[str]:
        load = self.workload
        watched = [load.keys[-2].address, load.members[-1], load.treasury.fund, *load.holders.accounts[:10]]
        watched.append(load.fee_account)
        histories = [f"/v1/accounts/{it}/history" for it in (*watched, *load.authors.contracts)]
        return histories + [f"/v1/contracts/{it}/events" for it in load.authors.contracts]

    async def page(self, path: str, limit: int) -> int:
        """Reads the next page at any node. Returns the height up to which all has been read, if it has."""
        client, node, asked, owner = self.client, self.sender.node(), now(), path.split("/")[3]
        query = f"{path}?limit={limit}" + (f"&cursor={self.cursors[path]}" if path in self.cursors else "")
        page: api.Page | None
        if path.endswith("history"):
            if page := await client.found(node, query, api.AccountHistory):
                client.add(HistoryRead(node, asked, now(), owner, page))
        elif page := await client.found(node, query, api.ContractEvents):
            client.add(EventsRead(node, asked, now(), owner, page))
        if page:
            self.cursors[path] = page.cursor
        return page.height if page and not page.more else 0

    async def follow(self) -> None:
        while True:
            await self.page(self.rng.choice(self.paths()), self.rng.choice((1, 7, 100, 1000)))
            await asyncio.sleep(0.05)

    async def read_to_the_end(self) -> None:
        height, deadline = self.sender.height, now() + LAST_PAGES_S
        for path in self.paths():
            while now() < deadline and await self.page(path, 1000) < height:
                await asyncio.sleep(0.01)

    async def hold(self) -> None:
        """Waits for transfers as the clients do. The wait is timed at a node that suffers no fault."""
        sender, workload = self.sender, self.workload
        while True:
            node = self.rng.choice((*self.spared, sender.node()))
            signed = self.rng.choice(workload.keys).sign(workload.transfer())
            await sender.send_to(node, [signed])
            asked = now()
            info = await self.client.lookup(node, signed.id, f"?until=final&hold_ms={HOLD_MS}")
            if info and node in self.spared:
                self.client.add(Held(node, asked, now(), signed.id, info.final))
            await asyncio.sleep(0.2)

    async def pay(self, tasks: asyncio.TaskGroup) -> None:
        """Pays in one request, once. What a node refuses for being behind must then reach no block."""
        sender, workload = self.sender, self.workload
        while True:
            batch = [self.rng.choice(workload.keys).sign(workload.transfer()) for _ in range(2)]
            query = "?until=final" + self.rng.choice(("", "&if_behind=refuse", "&if_behind=wait"))
            tasks.create_task(sender.send_to(sender.node(), batch, query))
            await asyncio.sleep(0.2)

    async def count(self, node: int) -> None:
        """Notes what only a node's metrics show. They begin again at each start, so some is missed."""
        last = dict.fromkeys(COUNTERS, 0)
        while True:
            text = (await self.client.binary(node, "/metrics") or b"").decode()
            for name, what in COUNTERS.items():
                if found := re.search(rf"(?m)^marrowgate_{name}_total (\d+)", text):
                    total = int(found[1])
                    if more := total - last[name] * (total >= last[name]):
                        self.client.add(Counted(node, what, more))
                    last[name] = total
            await asyncio.sleep(2)
