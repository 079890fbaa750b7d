"""The loss of every disk, and a restore from the continuous backup.

That loses the last final blocks, which no other fault may. So the backup is set aside as a power cut under
load leaves it, and the run goes on to its end. Only then is every disk emptied. The restored chain gets a
record of its own, which begins with what was signed and with the hashes of the blocks that must survive.
"""

import asyncio
import json
import re
import shutil
from functools import partial
from pathlib import Path

from . import api, disks, machines
from . import record as rec
from .client import Client, now
from .devnet import Devnet
from .reader import Reader
from .recorder import attempt, drain, finish, persist, until
from .restart import Restart
from .sender import Sender
from .workload import HOG, HOG_TIP, SHORT, Workload

FOLDER = "restored"
LOST_S = 10
"""The docs promise to lose only "the last few seconds"."""
LEAD_S = 3
"""So long before the cut a long call is sent, to be frozen in the backup with a line behind it."""
LOAD_S = 15
RESENT = 2000


class Restoration:
    def __init__(self, net: Devnet, record: Path) -> None:
        assert net.backup
        self.net, self.record, self.place = net, record, net.backup
        self.survivor = net.backup.with_suffix(".left")
        self.shown = self.promised = 0

    async def saved_height(self, client: Client, least: int, _: int) -> int | None:
        answer = await client.exchange(self.net.seed, "/metrics", None)
        found = re.search(rb"(?m)^marrowgate_backup_height (\d+)", answer[1] if answer else b"")
        return int(found[1]) if found and int(found[1]) >= least else None

    async def set_aside(self, workload: Workload) -> None:
        net, sender, client = self.net, workload.sender, workload.sender.client
        await sender.from_any(partial(self.saved_height, client, client.highest))
        self.shown = (await sender.from_any(lambda _: client.status(net.seed))).final_height
        await asyncio.sleep(LOST_S - LEAD_S)
        calls = [workload.call(workload.orphanage, rounds, HOG_TIP) for rounds in (HOG, *[SHORT] * 100)]
        await asyncio.gather(sender.send(calls), asyncio.sleep(LEAD_S))
        self.promised = await sender.from_any(partial(self.saved_height, client, 1))
        net.kill([net.seed])
        await asyncio.to_thread(machines.cut_power, self.place)
        await asyncio.to_thread(shutil.copytree, self.place, self.survivor)
        net.start([net.seed])
        # Higher tips may keep it running for minutes, and the last fault needs its contract.
        await sender.send([workload.cancel(calls[0])])

    async def restore(self, sender: Sender) -> int:
        """Restores some of the producers, and restarts the chain. Returns the last block."""
        net, heights = self.net, []
        net.stop()
        for home in net.homes:
            await asyncio.to_thread(disks.lose, home)
        for node in sender.rng.sample(net.producers, sender.rng.randint(1, len(net.producers))):
            output = await asyncio.to_thread(net.operate, node, "restore", self.survivor)
            heights.append(int(json.loads(output)["final_height"]))
            net.writer.add(rec.Restored(node, heights[-1], self.promised, self.shown))
        restart = Restart(net, cuts_power=False)
        made = await restart.assemble("--may-lose-blocks")
        net.writer.add(rec.Changed(made.epoch, {"restart": []}, made.height - 1, made.committee))
        for node in sender.client.nodes:
            await restart.join(node, made)
        net.start(list(sender.client.nodes))
        return max(heights)

    async def carry_on(self, reader: Reader) -> None:
        sender, workload, writer = reader.sender, reader.workload, self.net.writer
        writer.move_to(self.record.parent / FOLDER / self.record.name)
        earlier = rec.Record.read(self.record)
        for entry in earlier.entries:
            if isinstance(entry, rec.Setup | rec.Signed | rec.Simulated | rec.Changed):
                writer.add(entry)
        writer.add(rec.Fault(now(), "every disk lost", list(sender.client.nodes)))
        height = await self.restore(sender)
        for read in earlier.all(rec.BlockRead):
            if read.height <= height:
                writer.add(read)
        for society in workload.societies:
            society.opened = {id: since for id, since in society.opened.items() if since <= height}
        sender.begin_again(reader.first_height - 1)
        async with asyncio.TaskGroup() as tasks:
            archive = tasks.create_task(persist(writer, sender.archive))
            await until(lambda: sender.height > height)
            activities = [partial(reader.read, node) for node in sender.client.nodes]
            activities += [partial(workload.long_calls, probe) for probe in workload.probes[1:]]
            activities.append(partial(workload.transfers, tasks))
            load = [tasks.create_task(persist(writer, activity)) for activity in activities]
            load.append(tasks.create_task(sender.send(transfers_around(earlier, height))))
            await asyncio.sleep(LOAD_S)
            for task in load:
                task.cancel()
            await drain(sender)
            await attempt(writer, partial(read_results, sender, earlier.setup))
            await finish(reader, writer, archive)


def transfers_around(record: rec.Record, height: int) -> list[rec.Signed]:
    """What clients would send again: the last that the backup has, and the first that it lacks."""
    blocks = sorted(record.all(rec.Archived), key=lambda it: abs(it.block.height - height))
    held = (record.signed[id] for archived in blocks for id in archived.block.transactions)
    return [signed for signed in held if isinstance(signed.transaction.action, api.Transfer)][:RESENT]


async def read_results(sender: Sender, setup: rec.Setup) -> None:
    """The model learns the names of proposals from the results of the officers' calls."""
    contracts = {contract for treasury in setup.treasuries for contract in treasury.interfaces}
    for id in sender.ended.copy():
        action = sender.signed[id].transaction.action
        if isinstance(action, api.Call) and action.contract in contracts:
            await sender.from_any(partial(sender.client.lookup, id=id))
