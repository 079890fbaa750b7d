"""Transactions that one node acknowledges just before it is lost, and that nobody sends again."""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator, Callable

from .client import now
from .record import Mishap, Orphaned, Signed
from .workload import HOG, SHORT, Workload

ENDLESS_UNITS = 30_000_000
RESCUE_S = 60
SHOWN = 40
FED_CALLS, FEED_GAP_S, SILENT_S = 100, 0.05, 10
MOST_CALLS = 5000
"""They fit one request, and are more than a node can pass to the other producers before it answers."""


class Orphans:
    def __init__(self, workload: Workload) -> None:
        self.workload, self.sender, self.client = workload, workload.sender, workload.sender.client

    async def lock(self, node: int) -> Signed:
        """Locks the orphanage until the call is cancelled, and waits for the node to know that."""
        workload, sender = self.workload, self.sender
        call = workload.keys[-1].sign(workload.work(workload.orphanage, 100 * HOG, False, ENDLESS_UNITS))
        await sender.send([call])

        async def is_running(_: int) -> bool | None:
            info = await self.client.lookup(node, call.id)
            return True if info and info.status == "running" else None

        await sender.from_any(is_running)
        return call

    async def show(self, node: int, witness: int) -> None:
        """Sends transfers to one node only, and notes which of them another has in a block."""
        workload = self.workload
        batch = [workload.rng.choice(workload.keys).sign(workload.transfer()) for _ in range(SHOWN)]
        await asyncio.sleep(1)
        await self.sender.send_to(node, batch)
        await asyncio.sleep(2)
        await asyncio.gather(*(self.client.lookup(witness, signed.id) for signed in batch))

    @contextlib.asynccontextmanager
    async def left_with(self, node: int, cleanly: bool) -> AsyncIterator[Callable[[], None]]:
        """The body must stop the node, and then call what it is given."""
        workload, sender = self.workload, self.sender
        lock, batch = await self.lock(node), list[Signed]()
        for n in range(min(MOST_CALLS, 5 * workload.load.waiting)):
            batch.append(workload.call(workload.orphanage, SHORT))
            if cleanly and n % 5 == 0:
                batch.append(workload.rng.choice(workload.keys).sign(workload.transfer()))
            if n % 100 == 0:
                await asyncio.sleep(0)
        sender.note(batch)
        ids: list[str] = []
        deadline = now() + RESCUE_S
        while not ids and now() < deadline:
            verdicts = await self.client.submit(node, batch)
            ids = [each.id for each in verdicts if each.verdict in ("accepted", "known")]
        yield lambda: self.client.add(Orphaned(node, cleanly, int(time.time() * 1000), ids))
        await self.await_rescue(lock, ids)

    async def feed_until_lost(self, node: int, announce: Callable[[], None]) -> None:
        """For a node that somebody else ends: it is sent calls without a break until it falls silent."""
        lock, ids = await self.lock(node), list[str]()
        announce()
        heard, heard_ms, deadline = now(), 0, now() + RESCUE_S
        while now() < heard + SILENT_S:
            batch = [self.workload.call(self.workload.orphanage, SHORT) for _ in range(FED_CALLS)]
            self.sender.note(batch)
            if verdicts := await self.client.submit(node, batch):
                ids += [each.id for each in verdicts if each.verdict in ("accepted", "known")]
                heard, heard_ms = now(), int(time.time() * 1000)
            if now() > deadline:
                self.client.add(Mishap(f"node {node}, which was to be lost, still answering"))
                break
            await asyncio.sleep(FEED_GAP_S if verdicts else 1)
        else:
            self.client.add(Orphaned(node, False, heard_ms, ids))
            self.client.gone.add(node)
        await self.await_rescue(lock, ids)

    async def await_rescue(self, lock: Signed, ids: list[str]) -> None:
        workload, sender = self.workload, self.sender
        sender.owed |= set(ids) - sender.ended
        deadline = now() + RESCUE_S
        while not sender.held.issuperset(ids) and now() < deadline:
            await asyncio.sleep(0.1)
        await sender.send([workload.cancel(lock)])
