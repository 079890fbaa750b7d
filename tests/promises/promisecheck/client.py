"""Requests to the nodes. Each is made once, and its answer goes into the record."""

import asyncio
import errno
import time
from collections.abc import Sequence
from typing import TypeVar

import aiohttp
import msgspec
from blake3 import blake3

from . import api, compact
from . import record as rec

T = TypeVar("T")
UNANSWERED = (aiohttp.ClientError, TimeoutError)
REQUEST_TIME = aiohttp.ClientTimeout(total=8)
STREAM_TIME = aiohttp.ClientTimeout(sock_connect=3, sock_read=15)
now = time.monotonic


class NotFound(Exception):
    """Status 404 or 410."""


class Client:
    def __init__(self, urls: list[str], session: aiohttp.ClientSession, writer: rec.Writer) -> None:
        self.urls = urls
        self.nodes = range(len(urls))
        self.session = session
        self.add = writer.add
        self.answering = set(self.nodes)
        self.gone: set[int] = set()
        """The nodes that are lost for good."""
        self.digests: dict[int, str] = {}
        self.highest = 0
        """The highest block that any reply has described."""

    async def exchange(self, node: int, path: str, body: object) -> tuple[int, bytes] | None:
        """The status and the body of the reply, or None if there was none."""
        asked = now()
        try:
            async with self.session.request(
                "GET" if body is None else "POST",
                self.urls[node] + path,
                data=None if body is None else msgspec.json.encode(body),
                headers={"Content-Type": "application/json"},
                timeout=REQUEST_TIME,
            ) as response:
                data = await response.read()
        except UNANSWERED as error:
            self.answering.discard(node)
            if isinstance(error, aiohttp.ClientConnectorError) and error.errno == errno.ECONNREFUSED:
                self.add(rec.Down(node, asked, now()))
            return None
        self.answering.add(node)
        return response.status, data

    async def request(
        self, node: int, path: str, shape: type[T], body: object = None, may_lack: bool = False
    ) -> T | None:
        """The reply, or None if the node is down, not ready or busy."""
        answer = await self.exchange(node, path, body)
        if answer and answer[0] in (404, 410) and may_lack:
            raise NotFound(path)
        return self.decode(node, path, shape, answer)

    def decode(self, node: int, path: str, shape: type[T], answer: tuple[int, bytes] | None) -> T | None:
        if not answer or answer[0] in (429, 503):
            return None
        status, data = answer
        try:
            reply = msgspec.json.decode(data, type=shape)
        except msgspec.DecodeError as error:
            self.add(rec.Trouble(node, f"{path} gave {status} {data[:300]!r}: {error}"))
            return None
        self.highest = max(self.highest, getattr(reply, "height", 0))
        return reply

    async def found(self, node: int, path: str, shape: type[T], body: object = None) -> T | None:
        """As `request`, for what a node that is behind or has pruned may lack."""
        try:
            return await self.request(node, path, shape, body, may_lack=True)
        except NotFound:
            return None

    async def binary(self, node: int, path: str) -> bytes | None:
        """As `found`, for a reply in borsh. Release 0.3.0 has none of these routes."""
        answer = await self.exchange(node, path, None)
        if answer and answer[0] not in (200, 404, 410, 429, 503):
            self.add(rec.Trouble(node, f"{path} gave {answer[0]} {answer[1][:300]!r}"))
        return answer[1] if answer and answer[0] == 200 else None

    async def submit(self, node: int, batch: Sequence[rec.Signed], query: str = "") -> list[api.Verdict]:
        asked, body = now(), [signed.transaction for signed in batch]
        path, answer, reply = f"/v1/transactions{query}", None, None
        try:
            answer = await self.exchange(node, path, body)
            if answer and answer[1].startswith(b"["):
                reply = self.held_verdicts(node, asked, answer[1])
            else:
                reply = self.decode(node, path, api.Submitted, answer)
        finally:
            if not reply:
                refused = answer is not None and answer[0] in (429, 503) and b'"in_doubt"' not in answer[1]
                busy = answer is not None and answer[0] == 429
                self.add(rec.Offered(node, asked, now(), [signed.id for signed in batch], refused, busy))
        if not reply:
            return []
        self.add(rec.Verdicts(node, asked, now(), reply))
        if [verdict.id for verdict in reply.transactions] != [signed.id for signed in batch]:
            self.add(rec.Trouble(node, "the verdicts do not name the ids that the docs define"))
        return reply.transactions

    def held_verdicts(self, node: int, asked: float, data: bytes) -> api.Submitted:
        """With `until`, a node gives a status for what it has accepted. That is recorded as a lookup too."""
        verdicts = []
        for item in msgspec.json.decode(data):
            if "verdict" in item:
                verdicts.append(msgspec.convert(item, api.Verdict))
                continue
            info = msgspec.convert(item, api.TransactionInfo)
            self.highest = max(self.highest, info.height)
            self.add(rec.Lookup(node, asked, now(), info.id, info))
            self.add(rec.Counted(node, "payments that were final in one request", int(info.final)))
            verdicts.append(api.Verdict(info.id, "accepted"))
        return api.Submitted(verdicts)

    async def status(self, node: int) -> api.Status | None:
        asked = now()
        if reply := await self.request(node, "/v1/status", api.Status):
            self.add(rec.StatusRead(node, asked, now(), reply))
            self.highest = max(self.highest, reply.confirmed_height)
        return reply

    async def block(self, node: int, height: int) -> rec.Archived | None:
        asked, path = now(), f"/v1/blocks/{height}"
        if not (block := await self.found(node, path, api.Block)):
            return None
        if not (changes := await self.found(node, f"{path}/outcomes", api.BlockOutcomes)):
            return None
        digest = blake3(msgspec.json.encode([block, changes])).hexdigest()
        answered, brief = now(), await self.binary(node, f"{path}/outcomes/brief")
        agrees = None if brief is None else compact.says_the_same(brief, changes)
        self.add(rec.BlockRead(node, asked, answered, height, digest, agrees))
        if self.digests.setdefault(height, digest) != digest:
            self.add(rec.Dissent(block, changes.outcomes, changes.repeats, digest))
        return rec.Archived(block, changes.outcomes, changes.repeats, digest)

    async def lookup(self, node: int, id: str, query: str = "") -> api.TransactionInfo | None:
        asked = now()
        try:
            if not (reply := await self.status_at(node, f"/v1/transactions/{id}{query}")):
                return None
        except NotFound:
            reply = None
        self.add(rec.Lookup(node, asked, now(), id, reply))
        return reply

    async def status_at(self, node: int, path: str) -> api.TransactionInfo | None:
        return await self.request(node, path, api.TransactionInfo, may_lack=True)

    async def nonce(self, node: int, sender: str, nonce: int) -> None:
        asked = now()
        try:
            if reply := await self.status_at(node, f"/v1/accounts/{sender}/nonces/{nonce}"):
                self.add(rec.NonceRead(node, asked, now(), sender, nonce, reply.id))
                self.add(rec.Lookup(node, asked, now(), reply.id, reply))
        except NotFound:
            self.add(rec.NonceRead(node, asked, now(), sender, nonce, None))

    async def outcomes(self, node: int, ids: list[str]) -> None:
        asked = now()
        if reply := await self.request(node, "/v1/outcomes", api.Outcomes, {"ids": ids}):
            self.add(rec.OutcomesRead(node, asked, now(), ids, reply))

    async def account(self, node: int, at: api.Level, address: str) -> None:
        asked = now()
        if reply := await self.request(node, f"/v1/accounts/{address}?at={at}", api.Account):
            self.add(rec.AccountRead(node, asked, now(), at, reply))

    async def balances(self, node: int, at: api.Level, addresses: list[str]) -> None:
        asked, body = now(), {"addresses": addresses}
        if reply := await self.request(node, f"/v1/balances?at={at}", api.Balances, body):
            self.add(rec.BalancesRead(node, asked, now(), at, addresses, reply))

    async def token(self, node: int, at: api.Level, token: str, holder: str | None) -> None:
        asked, path = now(), f"/v1/tokens/{token}" + (f"/accounts/{holder}" if holder else "")
        if reply := await self.found(node, f"{path}?at={at}", api.TokenAmount):
            self.add(rec.TokenRead(node, asked, now(), at, token, holder, reply))

    async def probe(self, node: int, at: api.Level, probe: str) -> None:
        asked, body = now(), {"method": "read", "input": ""}
        if reply := await self.found(node, f"/v1/contracts/{probe}/view?at={at}", api.View, body):
            self.add(rec.ProbeRead(node, asked, now(), at, probe, reply))

    async def storage(self, node: int, probe: str) -> None:
        asked = now()
        if reply := await self.binary(node, f"/v1/contracts/{probe}/storage"):
            self.add(rec.StorageRead(node, asked, now(), probe, *compact.storage_page(reply)))

    async def view(self, node: int, at: api.Level, contract: str, method: str, data: str) -> None:
        asked, body = now(), {"method": method, "input": data}
        if reply := await self.found(node, f"/v1/contracts/{contract}/view?at={at}", api.View, body):
            self.add(rec.ViewRead(node, asked, now(), at, contract, method, data, reply))

    async def proof(self, node: int, address: str) -> None:
        asked = now()
        if reply := await self.request(node, f"/v1/accounts/{address}/proof", api.BalanceProof):
            self.add(rec.ProofRead(node, asked, now(), address, reply))

    async def simulate(self, node: int, caller: str, call: api.Call, since: int) -> api.Simulation | None:
        """Simulates on a state that is no older than the height `since`."""
        status = await self.status(node)
        if not status or status.final_height < since:
            return None
        limit = None if call.max_units == rec.UNLIMITED else call.max_units
        asked, body = (
            now(),
            {"method": call.method, "input": call.input, "caller": caller, "max_units": limit},
        )
        if reply := await self.found(node, f"/v1/contracts/{call.contract}/simulate", api.Simulation, body):
            self.add(rec.Simulated(node, asked, now(), call, reply))
        return reply

    async def keys(self, node: int, account: str) -> api.AccountKeys | None:
        asked = now()
        if reply := await self.request(node, f"/v1/accounts/{account}/keys", api.AccountKeys):
            self.add(rec.KeysRead(node, asked, now(), account, reply))
        return reply

    async def chain(self, node: int) -> api.Chain | None:
        asked = now()
        if reply := await self.request(node, "/v1/chain", api.Chain):
            self.add(rec.ChainRead(node, asked, now(), reply))
        return reply

    async def double_votes(self, node: int) -> None:
        asked = now()
        if reply := await self.request(node, "/v1/double-votes", api.DoubleVotes):
            self.add(rec.VotesRead(node, asked, now(), reply))

    async def stream(self, node: int) -> None:
        """Follows the node's events for ever, resuming where it broke off."""
        after = self.highest
        while True:
            asked, url = now(), f"{self.urls[node]}/v1/events?only=blocks&after={after}"
            try:
                async with self.session.get(url, timeout=STREAM_TIME) as response:
                    if response.status == 410:
                        after = self.highest
                    async for line in response.content:
                        if line.startswith(b"data:") and line.endswith(b"\n"):
                            event = msgspec.json.decode(line[5:], type=api.Event)
                            self.add(rec.Streamed(node, asked, now(), after, event))
                            self.highest = max(self.highest, event.height)
                            after = event.height if event.type == "final" else after
            except UNANSWERED:
                pass
            await asyncio.sleep(0.3)
