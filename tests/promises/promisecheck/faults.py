"""The faults that a devnet suffers.

Only the doomed nodes, which are up to half of the producers and the first follower, ever lose what is on
a disk, and only one of them does so without a sign. That keeps a run inside the documented fault model.
"""

import asyncio
import random
import shutil
import signal
import time
from collections.abc import Sequence
from functools import partial
from pathlib import Path

from . import api, crowd, disks, machines
from .client import now
from .devnet import Devnet
from .operators import Operators
from .orphans import Orphans
from .record import Fault, Rewound, Trouble
from .restoration import Restoration

KINDS = (
    *("kill", "kill half", "restart all", "pause", "pause half", "long pause"),
    *("wipe", "old disk", "backup", "live copy", "snapshot", "split backup", "split snapshot"),
    *("clean stop", "lost disk", "flipped bits", "spoilt pages"),
)
EXTRA_KINDS = (
    "wrong clock",
    "failed writes",
    "overload",
    "new producer",
    "new price",
    "slowed",
    "kill leader",
)
"""These are dealt only if they are named or the run is isolated, and the first needs libfaketime."""
ISOLATED_KINDS = ("power cut", "power cut half", "power cut all", "cut off", "partition half")
DISASTERS = ("emergency restart",)
"""This is dealt only if it is named, and once. It needs an isolated run with five producers or more."""
STARVED_S, FED_S = 0.29, 0.01
SLOWED_TURNS = 40
LONG_PAUSE_S = 7
"""Over twice the window of a node with blocks of up to a second."""
HEALTH_S = 30


class Faults:
    orphans: Orphans
    restoration: Restoration | None = None
    new_release: Path | None = None

    def __init__(self, net: Devnet, kinds: Sequence[str], doomed: int, seed: int) -> None:
        self.net, self.kinds, self.add, self.rng = net, kinds, net.writer.add, random.Random(seed)
        self.doomed = [*self.rng.sample(net.producers, doomed), net.seed]
        self.has_new_producer = self.has_restarted = False
        self.unflipped = self.rng.sample(net.nodes, len(net.nodes))

    async def disturb(self, duration: float, orphans: Orphans) -> None:
        """Deals the kinds of fault like cards, so that each comes up before any comes again.

        An isolated run goes on until each has.
        """
        net, end, self.orphans = self.net, now() + duration, orphans
        orphans.workload.has_old_commands = self.new_release is not None
        await asyncio.sleep(1)
        net.kill(self.doomed)
        for node in self.doomed:
            await asyncio.to_thread(disks.copy, net.data(node), self.folder(node, "old"))
        net.start(self.doomed)
        if self.new_release:
            await self.roll(self.new_release)
            end = now() + duration
        deck: list[str] = []
        owed = len(self.kinds) * net.isolated
        while now() < end or owed > 0:
            owed -= 1
            deck = deck or self.rng.sample(self.kinds, len(self.kinds))
            await asyncio.sleep(self.rng.uniform(1, 4))
            await self.cause(deck.pop())
        if self.restoration:
            await self.calm()
            await self.restoration.set_aside(orphans.workload)
        self.add(Fault(now(), "lost for good", self.doomed[:1]))
        await self.lose(self.doomed[0], cleanly=False, for_good=True)

    def folder(self, node: int, name: str) -> Path:
        return self.net.homes[node].with_suffix(f".{name}")

    def victims(self, kind: str) -> list[int]:
        rng, nodes = self.rng, self.net.nodes
        if kind in ("wipe", "old disk", "backup", "live copy"):
            return rng.choice((self.doomed, self.doomed[:1]))
        if kind in ("clean stop", "lost disk", "spoilt pages"):
            return [rng.choice(self.doomed)]
        if kind.endswith("snapshot"):
            return self.doomed[:1]
        if kind == "split backup":
            return self.doomed[:-1]
        if kind == "flipped bits":
            # A second flip in one record is more than a node promises to correct.
            return [self.unflipped.pop()] if self.unflipped else []
        if kind == "partition half":
            return [*rng.sample(self.net.producers, len(self.net.producers) // 2), self.net.seed]
        if kind == "emergency restart":
            lasting = [node for node in self.net.producers if node not in self.doomed]
            return [] if self.has_restarted else rng.sample(lasting, (len(self.net.producers) - 1) // 2)
        if kind == "slowed":
            return rng.sample(self.net.producers, (len(self.net.producers) + 2) // 3)
        if kind == "kill leader":
            return []
        if kind == "long pause":
            return [rng.choice(self.net.producers), rng.choice(nodes[-2:])]
        return (
            nodes
            if kind.endswith((" all", "overload"))
            else rng.sample(nodes, len(nodes) // 2 if "half" in kind else 1)
        )

    async def cause(self, kind: str) -> None:
        net, nodes, outage = self.net, self.victims(kind), self.rng.uniform(0.1, 3)
        if kind == "kill leader":
            nodes = [await self.next_leader()]
        if kind in ("long pause", "slowed", "backup", "overload", "new producer", "new price", *DISASTERS):
            await self.calm()
        self.add(Fault(now(), kind, nodes))
        if "pause" in kind:
            net.signal(nodes, signal.SIGSTOP)
            await asyncio.sleep(LONG_PAUSE_S if kind == "long pause" else outage)
            net.signal(nodes, signal.SIGCONT)
        elif kind.startswith("split"):
            await self.split(kind.removeprefix("split "), nodes)
        elif kind in ("cut off", "partition half"):
            net.partition(nodes)
            await asyncio.sleep(4 + 4 * outage)
            net.partition([])
        elif kind == "overload":
            await self.overload(nodes)
        elif kind == "slowed":
            await self.slow_down(nodes[0], nodes[1:])
        elif kind.startswith("new "):
            await self.change(kind)
        elif kind == "emergency restart":
            if nodes:
                self.has_restarted = True
                await Operators(net, self.orphans.workload.commands).restart_without(nodes)
        elif kind == "wrong clock":
            restarted = list({*net.wrong_clock, *nodes})
            net.kill(restarted)
            net.wrong_clock = {nodes[0]: self.rng.choice((-3600, -90, -3, 3, 90, 3600))}
            net.start(restarted)
        elif kind == "failed writes":
            await asyncio.to_thread(net.fail_writes, nodes[0], self.rng.randrange(1 << 16))
            await asyncio.sleep(outage)
            net.start(nodes)
        elif kind in ("clean stop", "lost disk"):
            await self.lose(nodes[0], cleanly=kind == "clean stop", for_good=False)
        else:
            if kind in ("backup", "live copy", "snapshot"):
                await self.save(kind, nodes)
                await asyncio.sleep(3)
            net.kill(nodes)
            await self.tamper(kind, nodes)
            await asyncio.sleep(outage)
            net.start(nodes)

    async def overload(self, nodes: list[int]) -> None:
        """While the crowd comes, the nodes run for only a thirtieth of the time."""
        surge = asyncio.create_task(crowd.surge(self.orphans.workload))
        while not surge.done():
            await self.starve(nodes)
        await surge
        await crowd.await_relief(self.orphans.workload)

    async def starve(self, nodes: list[int]) -> None:
        self.net.signal(nodes, signal.SIGSTOP)
        await asyncio.sleep(STARVED_S)
        self.net.signal(nodes, signal.SIGCONT)
        await asyncio.sleep(FED_S)

    async def slow_down(self, laggard: int, others: list[int]) -> None:
        """The laggard falls behind, and then finality needs it. At last it dies with what it has not run."""
        for turn in range(SLOWED_TURNS):
            if turn == SLOWED_TURNS // 2:
                self.net.kill(others)
            await self.starve([laggard])
        self.net.kill([laggard])
        await self.tamper("power cut" if self.net.isolated else "kill", [laggard])
        self.net.start([laggard, *others])

    async def next_leader(self) -> int:
        """Returns late in a slot, when the next leader is naming its block's parts or has just proposed."""
        net, client = self.net, self.orphans.client

        async def newest(_: int) -> api.Block | None:
            return await client.found(net.spared, f"/v1/blocks/{client.highest}", api.Block)

        block, slot_ms = (
            await self.orphans.sender.from_any(newest),
            self.orphans.workload.params.block_time_ms,
        )
        slots = int(time.time() * 1000 - block.time) // slot_ms + 2
        await asyncio.sleep(
            (block.time + (slots - self.rng.uniform(-0.1, 0.45)) * slot_ms) / 1000 - time.time()
        )
        return net.producers[(block.producer + slots) % len(net.producers)]

    async def roll(self, new: Path) -> None:
        """Installs the new release node by node among faults, with some going back, and moves the rules."""
        net, old = self.net, self.net.program
        order = self.rng.sample([*net.nodes, net.spared], len(net.homes))
        order.sort(key=lambda node: node == net.spared)
        half, returners = order[: len(order) // 2], order[:2]
        steps = [(it, new) for it in half] + [(it, old) for it in returners]
        for node, program in steps + [(it, new) for it in order if it not in half or it in returners]:
            await self.calm()
            self.add(Fault(now(), "other release", [node]))
            if trouble := await asyncio.to_thread(net.stop_cleanly, node):
                self.add(Trouble(node, trouble))
            net.programs[node] = program
            net.start([node])
            await self.calm()
            await self.cause(self.rng.choice(("kill", "pause", "kill leader", "kill half")))
        net.program = new
        await self.calm()
        await self.change("new rules")
        await self.orphans.workload.take_new_commands(new)

    async def change(self, kind: str) -> None:
        net, operators = self.net, Operators(self.net, self.orphans.workload.commands)

        async def fault() -> None:
            await asyncio.sleep(self.rng.uniform(0, 3) * self.orphans.workload.params.block_time_ms / 1000)
            await self.cause(self.rng.choice(ISOLATED_KINDS if net.isolated else KINDS[:5]))

        if kind == "new price":
            await operators.raise_price(fault)
        elif kind == "new rules":
            await operators.decide(["--rules", "6"], {"rules": {"rules": 6}}, fault)
        elif not self.has_new_producer:
            self.has_new_producer = True
            leaver = self.rng.choice([node for node in net.producers if node not in self.doomed])
            await operators.replace(leaver, net.nodes[-1], fault)

    async def save(self, kind: str, nodes: list[int]) -> None:
        net = self.net
        for node in nodes:
            shutil.rmtree(to := self.folder(node, "saved"), ignore_errors=True)
            if kind == "backup":
                # A node that is still catching up rightly refuses a backup.
                await self.orphans.sender.from_any(partial(self.is_ready, node))
                if trouble := await asyncio.to_thread(net.back_up, node, to):
                    self.add(Trouble(node, trouble))
                continue
            frozen = [node] if kind == "snapshot" else []
            net.signal(frozen, signal.SIGSTOP)
            await asyncio.to_thread(disks.copy, net.data(node), to)
            net.signal(frozen, signal.SIGCONT)

    async def is_ready(self, node: int, _: int) -> bool | None:
        status = await self.orphans.client.status(node)
        return bool(status and status.ready) or None

    async def tamper(self, kind: str, nodes: list[int]) -> None:
        rng = random.Random(self.rng.random())
        for node in nodes:
            data, saved = self.net.data(node), self.folder(node, "old" if kind == "old disk" else "saved")
            if kind.startswith("power cut"):
                await asyncio.to_thread(machines.cut_power, self.net.homes[node])
                if node == self.net.seed and self.net.backup:
                    await asyncio.to_thread(machines.cut_power, self.net.backup)
            elif kind == "wipe":
                await asyncio.to_thread(shutil.rmtree, data)
            elif kind in ("old disk", "backup", "live copy"):
                await asyncio.to_thread(disks.replace, data, saved)
            elif kind == "snapshot":
                await asyncio.to_thread(disks.write_back, data, saved)
            elif kind == "flipped bits":
                disks.flip_bits(data, rng)
            elif kind == "spoilt pages":
                self.folder(node, "spoilt").write_text("\n".join(disks.spoil_pages(data, rng)))

    async def split(self, kind: str, restored: list[int]) -> None:
        """A bare majority goes on. The restored then forget that, and meet those who were away."""
        net, majority = self.net, len(self.net.producers) // 2 + 1
        others = [node for node in net.producers if node not in restored]
        self.rng.shuffle(others)
        away, stayed = others[: len(net.producers) - majority], others[len(net.producers) - majority :]
        await self.calm()
        began = now()
        net.kill(away)
        await self.save(kind, restored)
        await asyncio.gather(asyncio.sleep(4), self.orphans.show(restored[0], net.spared))
        net.kill(restored + stayed)
        await self.tamper(kind, restored)
        needed = max(0, majority - len(restored + away))
        net.start(restored + away + stayed[:needed])
        await asyncio.sleep(6)
        net.start(stayed[needed:])
        await self.calm()
        if kind == "snapshot":
            self.add(Rewound(restored[0], began, now()))

    async def lose(self, node: int, cleanly: bool, for_good: bool) -> None:
        """No other fault comes until the orphans are in blocks, since it might hit their second holder."""
        net = self.net
        await self.calm()
        async with self.orphans.left_with(node, cleanly) as gone:
            if not cleanly:
                net.kill([node])
            elif trouble := await asyncio.to_thread(net.stop_cleanly, node):
                self.add(Trouble(node, trouble))
            gone()
        if for_good:
            self.orphans.client.gone.add(node)
        else:
            await self.tamper("wipe", [node])
            net.start([node])

    async def calm(self) -> None:
        """Waits for every node to show a new final block. The checks report those that never do."""
        client, deadline, height = self.orphans.client, now() + HEALTH_S, self.orphans.client.highest
        for node in client.nodes:
            while now() < deadline:
                if (status := await client.status(node)) and status.ready and status.final_height > height:
                    break
                await asyncio.sleep(0.1)
