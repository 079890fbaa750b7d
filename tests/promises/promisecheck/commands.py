"""Runs `marrowgate treasury` commands, as an officer or an auditor would."""

import asyncio
import json
import os
import sys
from asyncio.subprocess import PIPE
from collections.abc import Iterable
from pathlib import Path

from . import api
from .client import now
from .record import Exported, Member, Treasury
from .sender import PATIENCE_S, Sender, Stalled
from .wire import Signer


def totals(shares: Iterable[int]) -> tuple[str, ...]:
    """The options that state the control totals of a register whose members have these shares."""
    each = list(shares)
    return "--members", str(len(each)), "--total-shares", str(sum(each))


class Commands:
    def __init__(self, sender: Sender, program: Path, folder: Path, key: Path) -> None:
        self.sender, self.client = sender, sender.client
        self.program, self.folder, self.key = program, folder, key
        self.dividends: dict[str, list[str]] = {}
        """The ids of the dividends that have been ordered from each fund, whether paid or not."""

    async def run(
        self,
        node: int | str,
        *words: str | Path,
        key: Path | None = None,
        kill_after: float = PATIENCE_S,
        group: str = "treasury",
    ) -> str | None:
        """The command's output, or None if it failed or was killed. `node` may be a list of URLs."""
        urls = node if isinstance(node, str) else self.client.urls[node]
        target = ("--api", urls, "--key", key or self.key)
        command = await asyncio.create_subprocess_exec(
            self.program, group, *words, *target, stdout=PIPE, stderr=PIPE
        )
        ending, deadline = asyncio.create_task(command.communicate()), now() + kill_after
        try:
            while not ending.done():
                if now() >= deadline or node in self.client.gone:
                    return None
                await asyncio.wait([ending], timeout=min(1, deadline - now()))
        finally:
            if command.returncode is None:
                command.kill()
            output, errors = await ending
        if command.returncode != 0:
            with (self.folder / "commands.log").open("ab") as log:
                log.write(f"node {node}: {group} {' '.join(map(str, words))}\n".encode() + errors)
            return None
        return output.decode()

    def new_key(self, name: str, chain: str) -> tuple[Signer, Path]:
        seed, path = os.urandom(32), self.folder / f"{name}.json"
        key = Signer(seed, chain)
        path.touch(mode=0o600)
        path.write_text(json.dumps({"address": key.address, "seed": seed.hex()}))
        return key, path

    def sheet(self, name: str, members: Iterable[Member]) -> Path:
        path = self.folder / f"{name}.csv"
        rows = (f"{member.id},{member.address},{member.shares}\n" for member in members)
        path.write_text("member,address,shares\n" + "".join(rows))
        return path

    async def create(self, name: str, members: list[Member], keep_place: bool = False) -> Treasury:
        """The steward's treasuries are reserved at first. Without that, tips decide their turns."""
        sheet = self.sheet(name, members)
        usage = await self.run(self.sender.node(), "create", "--help") or ""
        # Release 0.3.0 has no control totals.
        options = ["--json", *(totals(it.shares for it in members) if "--total-shares" in usage else ())]
        for _ in range(3):
            if output := await self.run(self.sender.node(), "create", sheet, *options):
                made = json.loads(output)
                addresses = made["treasury"], made["register"], made["ballots"]
                interfaces = {address: await self.interface(address) for address in addresses}
                reserved = made["reserved"]
                if reserved and not keep_place:
                    undone = await self.run(self.sender.node(), "unreserve", addresses[0], group="contract")
                    reserved = undone is None
                return Treasury(*addresses, members, interfaces, reserved)
        sys.stderr.write((self.folder / "commands.log").read_text())
        raise Stalled("`treasury create` failed three times")

    async def interface(self, contract: str) -> api.Interface:
        path = f"/v1/contracts/{contract}?min_final_height={self.sender.height}"
        found = await self.sender.from_any(lambda node: self.client.found(node, path, api.ContractInfo))
        return found.interface

    async def export(self, node: int, fund: str, id: str, calm: bool) -> None:
        """While nodes fail, so may the command, and only what it prints counts."""
        status = await self.client.status(node)
        output = await self.run(node, "export", fund, "--id", id)
        if output or calm:
            self.client.add(Exported(node, fund, id, output or "", status.first_height if status else 0))
