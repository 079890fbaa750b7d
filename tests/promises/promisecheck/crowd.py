"""An overload: a crowd of senders, and afterwards one more at each node to see that it is over."""

import asyncio

from .client import now
from .record import Relieved, Signed
from .workload import Workload

SURGE, SURGE_S, BATCH = 20, 10, 250
"""The crowd sends this many times the usual rate, for this long."""
RELIEF_S = 60


async def surge(workload: Workload) -> None:
    sender, batches = workload.sender, max(1, workload.load.rate * SURGE * SURGE_S // BATCH)
    async with asyncio.TaskGroup() as tasks:
        for _ in range(batches):
            batch = [workload.rng.choice(workload.keys).sign(workload.transfer()) for _ in range(BATCH)]
            tasks.create_task(sender.send_to(workload.rng.choice((0, 0, sender.node())), batch))
            await asyncio.sleep(SURGE_S / batches)


async def await_relief(workload: Workload) -> None:
    sender, since = workload.sender, now()

    async def try_at(node: int) -> None:
        signed = workload.keys[node].sign(workload.transfer())
        left: list[Signed] = [signed]
        while now() < since + RELIEF_S:
            left = left and await sender.send_to(node, left)
            # The recorder's own reading of blocks may be minutes behind by now.
            if (info := await sender.client.lookup(node, signed.id)) and info.final:
                break
            await asyncio.sleep(0.2)
        sender.client.add(Relieved(node, now() - since))

    await asyncio.gather(*map(try_at, sender.client.nodes))
