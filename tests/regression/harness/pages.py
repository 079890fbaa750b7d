"""Members who have the console's first page open at a gateway, and touch nothing.

These are the requests that Chromium makes there, with the pauses of web/console/refresh.ts and a browser's
six connections.
"""

import asyncio
import json
import os
import random
import resource
import signal
import time
from collections import Counter
from collections.abc import Sequence
from multiprocessing import get_context
from typing import Any

resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)


class Page:
    def __init__(self, port: int, made: dict[str, str], account: str, held: str, seen: Counter[Any]) -> None:
        self.port, self.seen, self.connections = port, seen, asyncio.Semaphore(6)
        self.idle: list[tuple[asyncio.StreamReader, asyncio.StreamWriter]] = []
        address = ".".join(["10", *(str(random.randrange(256)) for _ in range(3))])
        head = f" HTTP/1.1\r\nhost: members\r\nx-forwarded-for: {address}\r\nmarrowgate-pass: {held}\r\n"

        def get(path: str) -> bytes:
            return f"GET {path}{head}\r\n".encode()

        def view(contract: str, method: str, at: str = "confirmed", **args: object) -> bytes:
            body = json.dumps({"method": method, "args": args})
            more = f"content-type: application/json\r\ncontent-length: {len(body)}\r\n\r\n{body}"
            return f"POST /v1/contracts/{made[contract]}/view?at={at}{head}{more}".encode()

        who, own = {"Address": account}, f"/v1/accounts/{account}"
        cash_outs = [view("treasury", "cash_outs_of", at, who=who, skip=0) for at in ("final", "confirmed")]
        self.status = [get("/v1/status")]
        self.loads = [
            [get("/v1/chain")],
            [get(f"{own}/keys?at=confirmed")],
            [get(f"{own}?at=final")],
            [get(f"{own}/calls")],
            [get(f"{own}/history?before=now&limit=20")],
            [view("ballots", "ballots", skip=0), view("ballots", "ballots", skip=1)],
            [view("treasury", "cash_out_terms"), cash_outs[1]],
            cash_outs,
            [view("register", "identity", who=who)],
            [view("ballots", "standing", ballot="agm", who=who)],
            [view("ballots", it, ballot="agm", who=who) for it in ("marks", "tracker")],
        ]

    async def ask(self, request: bytes) -> int:
        async with self.connections:
            try:
                link = self.idle.pop() if self.idle else await asyncio.open_connection("127.0.0.1", self.port)
                link[1].write(request)
                head = await link[0].readuntil(b"\r\n\r\n")
                await link[0].readexactly(int(head.split(b"content-length: ")[1].split(b"\r")[0]))
            except (OSError, EOFError):
                return 0
            self.idle.append(link)
            return int(head[9:12])

    async def refresh(self, requests: Sequence[bytes], gap: float) -> None:
        while True:
            began, status = time.time(), 200
            for request in requests:
                status = await self.ask(request)
                self.seen[int(time.time()) // 5 * 5, "view" if request[:1] == b"P" else "read", status] += 1
                if status != 200:
                    break
            await asyncio.sleep(max(gap - (time.time() - began), gap / 2) if status == 200 else 2)

    async def stay(self, delay: float) -> None:
        await asyncio.sleep(delay)
        if await self.ask(self.loads[2][0]) != 200:
            await asyncio.sleep(2)
        await asyncio.gather(self.refresh(self.status, 1), *(self.refresh(it, 4) for it in self.loads))


class Crowd:
    """Those members, each with their pass, open the page within `over` seconds, and leave after `seconds`."""

    def __init__(
        self, port: int, made: dict[str, str], passes: dict[str, str], over: float, seconds: float
    ) -> None:
        context, members = get_context("fork"), list(passes.items())
        self.results = context.SimpleQueue()

        async def stay(part: Sequence[tuple[str, str]]) -> None:
            seen: Counter[Any] = Counter()
            pages = [Page(port, made, account, held, seen) for account, held in part]
            await asyncio.wait(
                [asyncio.create_task(it.stay(over * random.random())) for it in pages], timeout=seconds
            )
            self.results.put(seen)
            os._exit(0)

        def run(part: Sequence[tuple[str, str]]) -> None:
            signal.signal(signal.SIGTERM, signal.SIG_DFL)
            random.seed()
            asyncio.run(stay(part))

        self.parts = [context.Process(target=run, args=(members[i::2],), daemon=True) for i in range(2)]
        for it in self.parts:
            it.start()

    def end(self) -> Counter[Any]:
        """Counts the replies by their time, their kind and their status."""
        return sum((self.results.get() for _ in self.parts), Counter())
