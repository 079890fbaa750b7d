"""One run: set up, load and read for a time, wait for everything to end, and take a last look.

Once the load has begun, an error in one part is recorded as a mishap and the other parts go on.
"""

import asyncio
import inspect
import random
import sys
import traceback
from collections.abc import Awaitable, Callable, Coroutine
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import TypeVar

import aiohttp

from . import api
from .client import Client, now
from .commands import Commands
from .latecomers import Latecomers
from .orphans import Orphans
from .payers import Payers
from .reader import Reader
from .record import Fault, Finished, Mishap, Setup, Writer
from .sender import PATIENCE_S, Sender
from .watchers import Watchers
from .workload import Activity, Load, Workload

T = TypeVar("T")
DRAIN_BLOCKS = 600
Disturb = Callable[[float, Orphans], Coroutine[None, None, None]]
Sequel = Callable[[Reader], Awaitable[None]]


@dataclass(frozen=True)
class Nodes:
    urls: list[str]
    key: Path
    doomed: list[int]
    spared: list[int]
    alone: bool


@dataclass(frozen=True)
class Plan:
    nodes: Nodes
    program: Path
    folder: Path
    duration: float
    seed: int
    load: Load


@dataclass(frozen=True)
class Upgrade:
    """The release on which a run begins, and what moves its nodes to the plan's."""

    old_program: Path
    install: Activity


def say(text: str) -> None:
    print(f"promise-check: {text}", file=sys.stderr, flush=True)


async def leave_to_others(folder: Path, lost: int | None, duration: float, orphans: Orphans) -> None:
    end = now() + duration
    while now() < end and not (folder / "healed").exists():
        await asyncio.sleep(0.2)
    if lost is not None:
        await orphans.feed_until_lost(lost, (folder / "feeding").touch)


async def record(
    plan: Plan, writer: Writer, disturb: Disturb, upgrade: Upgrade | None = None, sequel: Sequel | None = None
) -> None:
    """`disturb` is given the duration, and returns when the faults are over. `sequel` follows the record."""
    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0, limit_per_host=64)) as session:
        nodes, client = plan.nodes, Client(plan.nodes.urls, session, writer)
        sender = Sender(client, nodes.doomed, random.Random(plan.seed))
        info = await sender.from_any(lambda node: client.request(node, "/v1/genesis", api.GenesisInfo))
        program = upgrade.old_program if upgrade else plan.program
        workload = Workload(Commands(sender, program, plan.folder, nodes.key), info, plan.load)
        await workload.create_treasuries()
        statuses = await asyncio.gather(*map(client.status, client.nodes))
        sender.height = max(status.final_height for status in statuses if status)
        first_height = sender.height + 1
        async with asyncio.TaskGroup() as tasks:
            archive = tasks.create_task(persist(writer, sender.archive))
            await asyncio.wait_for(workload.set_up_probes(), 2 * PATIENCE_S)
            if upgrade:
                await asyncio.wait_for(workload.span(upgrade.install, plan.program), 2 * PATIENCE_S)
                writer.add(Fault(now(), "upgrade", list(client.nodes)))
            await asyncio.wait_for(workload.set_up_boards(), 2 * PATIENCE_S)
            treasuries = [workload.treasury, *(society.treasury for society in workload.societies)]
            chain = (info.genesis, first_height, nodes.urls, nodes.doomed, nodes.spared)
            writer.add(Setup(*chain, workload.funder.address, workload.poor.address, treasuries))
            reader = Reader(workload, first_height, [info.genesis.fee_account] if nodes.alone else [])
            await load(plan, reader, writer, disturb)
            await finish(reader, writer, archive)
        if sequel:
            await sequel(reader)


async def finish(reader: Reader, writer: Writer, archive: asyncio.Task[None]) -> None:
    sender, client = reader.sender, reader.client
    left = [node for node in client.nodes if node not in client.gone]
    looks = (attempt(writer, partial(reader.last_look, node)) for node in left)
    caught_up = dict(zip(left, await asyncio.gather(*looks), strict=True))
    await attempt(writer, reader.look_up_calls)
    await until(lambda: sender.height >= client.highest)
    archive.cancel()
    writer.add(Finished([node for node in left if caught_up[node] is False]))


async def load(plan: Plan, reader: Reader, writer: Writer, disturb: Disturb) -> None:
    sender, client, workload, over = reader.sender, reader.client, reader.workload, asyncio.Event()

    async def retell(story: Activity) -> None:
        """A story that went wrong is left, since its teller no longer knows the state of its treasury."""
        while not over.is_set():
            await story()

    async with asyncio.TaskGroup() as tasks:
        watchers = Watchers(workload, plan.nodes.spared)
        reads: list[Activity] = [reader.export, watchers.follow]
        reads += [partial(reader.read, node) for node in client.nodes]
        reads += [partial(client.stream, node) for node in client.nodes]
        reads += [partial(watchers.count, node) for node in client.nodes]
        readers = [tasks.create_task(persist(writer, read)) for read in reads]
        latecomers = Latecomers(workload)
        activities: list[Activity] = [*workload.activities(tasks), partial(latecomers.come, tasks)]
        activities += [watchers.hold, partial(watchers.pay, tasks)]
        senders = [tasks.create_task(persist(writer, activity)) for activity in activities]
        told = [*workload.stories(), latecomers.cancel]
        payers = Payers(workload, plan.load.web_client) if plan.load.web_client else None
        if payers:
            await payers.set_up()
            told += [payers.by_command, partial(payers.by_script, over)]
        stories = [tasks.create_task(attempt(writer, partial(retell, story))) for story in told]

        say(f"the load has begun, for {plan.duration:.0f} s")
        (plan.folder / "begun").touch()
        await disturb(plan.duration, Orphans(workload))
        over.set()
        for task in senders:
            task.cancel()
        say(f"the load is over; {len(sender.owed)} transactions have yet to end")
        for task in (await asyncio.wait(stories, timeout=2 * PATIENCE_S))[1]:
            writer.add(Mishap(f"a story that did not end, in {awaited(task.get_coro())}"))
        for task in stories:
            task.cancel()
        await drain(sender)
        await attempt(writer, latecomers.look_back)
        if payers:
            await attempt(writer, payers.look_back)
        for task in readers:
            task.cancel()
        await attempt(writer, watchers.read_to_the_end)


def awaited(coroutine: object) -> str:
    if not inspect.iscoroutine(coroutine) or not coroutine.cr_frame:
        return "a wait"
    return f"{coroutine.__name__}:{coroutine.cr_frame.f_lineno}, {awaited(coroutine.cr_await)}"


async def attempt(writer: Writer, work: Callable[[], Awaitable[T]]) -> T | None:
    try:
        return await work()
    except Exception:
        say(trace := traceback.format_exc())
        writer.add(Mishap(trace))
        return None


async def persist(writer: Writer, endless: Activity) -> None:
    while True:
        await attempt(writer, endless)
        await asyncio.sleep(1)


async def until(reached: Callable[[], bool]) -> None:
    """Gives up in silence: the checks report what is then missing from the record."""
    deadline = now() + PATIENCE_S
    while not reached() and now() < deadline:
        await asyncio.sleep(0.05)


async def drain(sender: Sender) -> None:
    """Waits until nothing is owed, or nothing owed has ended for a long time and many blocks."""
    while sender.owed:
        owed, height, since = len(sender.owed), sender.height, now()
        while len(sender.owed) >= owed:
            running = not sender.held.isdisjoint(sender.owed) and sender.height > height
            if now() - since > (PATIENCE_S * 3 if running else PATIENCE_S):
                return
            if sender.height > height + DRAIN_BLOCKS:
                return
            await asyncio.sleep(0.3)
