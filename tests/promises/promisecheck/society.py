"""A small treasury whose officers and members sign their own calls, and what they do with it.

Two of three officers must approve. The stories set up the cases that the docs describe, but assume no order
among the calls of one step: the model works out what each must do from the order in the blocks.
"""

import asyncio
import os
from collections.abc import Sequence

from . import abi, api
from .abi import Json
from .commands import Commands
from .record import Member, Signed, Treasury
from .wire import Signer, address

FUNDS = 10**12
MAX_UNITS = 20_000
DEADLINE_BLOCKS = 8
SILENT_MEMBERS = 1_000
"""They never act, but make a tally or a dividend outlast its first run."""


def new_name() -> str:
    return os.urandom(6).hex()


class Society:
    treasury: Treasury

    def __init__(self, commands: Commands, funder: Signer, params: api.Params, size: int, tip: int) -> None:
        self.commands, self.funder, self.params, self.tip = commands, funder, params, tip
        self.sender, self.rng = commands.sender, commands.sender.rng
        self.accounts: list[str] = []
        self.officers = [self.new_key() for _ in range(3)]
        self.stranger = self.new_key()
        self.keys = {new_name(): self.new_key() for _ in range(size)}
        self.member_ids = list(self.keys)
        """Former members' too."""
        self.payment_ids: list[str] = []
        self.opened: dict[str, int] = {}
        """A height by which each ballot was open."""
        self.results: dict[str, asyncio.Task[Json]] = {}
        """Those of the officers' calls in the story so far."""
        self.bases: dict[str, Json] = {}
        """What approvals name, by contract."""
        self.voted: dict[tuple[str, str], list[int]] = {}
        """The nonces of each key's votes in each ballot."""

    def new_key(self) -> Signer:
        key = Signer(os.urandom(32), self.funder.chain)
        self.accounts.append(key.address)
        return key

    def fund(self, addresses: Sequence[str]) -> list[Signed]:
        return [self.funder.sign(api.Transfer(to, str(FUNDS))) for to in addresses]

    async def create(self, name: str) -> None:
        members = [Member(id, key.address, self.rng.randint(1, 10_000)) for id, key in self.keys.items()]
        members += [Member(new_name(), address(os.urandom(32)), 1) for _ in range(SILENT_MEMBERS)]
        self.treasury = await self.commands.create(name, members)

    async def settle(self, transactions: Sequence[Signed]) -> None:
        """Waits for them to end, and then reads what the next approvals name."""
        await self.sender.settle(transactions)
        contracts = list(self.treasury.interfaces)
        bases = await asyncio.gather(*(self.sender.basis(self.treasury, it) for it in contracts))
        self.bases = dict(zip(contracts, bases, strict=True))

    async def set_up(self) -> None:
        await self.settle([])
        appointment = self.call(self.funder, self.treasury.register, "propose", action=self.appointment())
        await self.settle([*self.fund([*self.accounts, self.treasury.fund]), appointment])

    def appointment(self) -> Json:
        return {"SetOfficers": {"addresses": sorted(key.address for key in self.officers), "threshold": 2}}

    def call(self, key: Signer, contract: str, method: str, hurry: bool = True, **args: Json) -> Signed:
        if method in ("propose", "approve"):
            method, args = f"{method}_on", args | {"basis": self.bases[contract]}
        data = abi.encode_input(self.treasury.interfaces[contract], method, args)
        signed = key.sign(api.Call(contract, method, data, "0", MAX_UNITS, str(self.tip * hurry)))
        if method != "cast_vote":
            self.results[signed.id] = asyncio.create_task(self.read_result(signed))
        return signed

    def enact(self, contract: str, action: Json) -> list[Signed]:
        return [
            self.call(key, contract, "propose", action=action) for key in self.rng.sample(self.officers, 2)
        ]

    async def result(self, signed: Signed) -> Json:
        """That of an officer's call. It is empty if the call failed."""
        return await self.results[signed.id]

    async def read_result(self, signed: Signed) -> Json:
        """As soon as the call ends, before nodes prune it: the model needs each proposal's name."""
        while signed.id not in self.sender.ended:
            await asyncio.sleep(0.05)

        async def ask(node: int) -> api.TransactionInfo | None:
            info = await self.sender.client.lookup(node, signed.id)
            return info if info and info.final else None

        info, call = await self.sender.from_any(ask), signed.transaction.action
        assert isinstance(call, api.Call)
        interface = self.treasury.interfaces[call.contract]
        return abi.decode_output(interface, call.method, info.output) if info.output else {}

    async def proposal(self, signed: Signed) -> str:
        """The hash that the call gave its proposal, or one that names nothing."""
        return str((await self.result(signed)).get("Pending", {}).get("proposal", "00" * 32))

    async def read_results(self) -> None:
        await asyncio.gather(*self.results.values())
        self.results.clear()

    def amendment(self) -> tuple[Json, list[Signer]]:
        """Returns it with the keys that it concerns: the retired one first, and the two new ones last."""
        richer, moved, departed = self.rng.sample(sorted(self.keys), 3)
        newcomer, concerned = new_name(), [self.keys[moved], self.keys[richer], self.keys.pop(departed)]
        self.keys |= {moved: self.new_key(), newcomer: self.new_key()}
        self.member_ids += [richer, moved, departed, newcomer]
        changes = [
            {"SetShares": {"id": richer, "shares": self.rng.randint(10**5, 10**6)}},
            {"Move": {"id": moved, "address": self.keys[moved].address}},
            {"Remove": {"id": departed}},
            {"Add": {"id": newcomer, "address": self.keys[newcomer].address, "shares": 777}},
        ]
        return {"Amend": changes}, [*concerned, self.keys[moved], self.keys[newcomer]]

    def order(self, kind: Json) -> Json:
        self.payment_ids.append(new_name())
        return {"id": self.payment_ids[-1], "kind": kind, "amount": self.rng.randint(10**6, 10**7)}

    async def payments(self) -> None:
        """Approvals that add up, repeat, are revoked, lapse and end, while the register changes."""
        fund, register, settle = self.treasury.fund, self.treasury.register, self.settle
        first, second, third = self.officers

        def propose(key: Signer, order: Json) -> Signed:
            return self.call(key, fund, "propose", order=order)

        async def approve(key: Signer, proposed: Signed, contract: str = fund) -> Signed:
            return self.call(key, contract, "approve", proposal=await self.proposal(proposed))

        dividend, grant = self.order("Dividend"), self.order("Grant")
        revoked, stranded = (self.order({"Withdrawal": {"to": self.stranger.address}}) for _ in range(2))
        self.commands.dividends.setdefault(fund, []).append(dividend["id"])
        amendment, (retired, *_) = self.amendment()
        other_terms = dividend | {"amount": dividend["amount"] + 1}
        proposed = [propose(first, order) for order in (dividend, grant, revoked, stranded)]
        amending = self.call(first, register, "propose", action=amendment)
        moved = next(change["Move"]["id"] for change in amendment["Amend"] if "Move" in change)
        reshare = {"Amend": [{"SetShares": {"id": moved, "shares": 1}}]}
        overtaken = self.call(first, register, "propose", action=reshare)
        await settle(
            [*proposed, amending, overtaken, propose(second, other_terms), propose(self.stranger, dividend)]
        )

        revocation = self.call(first, fund, "revoke", proposal=await self.proposal(proposed[2]))
        await settle([revocation, propose(first, dividend), await approve(self.stranger, proposed[0])])

        approvals = [await approve(second, proposed[0]), await approve(second, amending, register)]
        await settle([*approvals, propose(second, revoked)])

        reuse = {"Amend": [{"Add": {"id": new_name(), "address": retired.address, "shares": 1}}]}
        late = [await approve(second, proposed[1]), await approve(third, proposed[0])]
        late.append(await approve(second, overtaken, register))
        again = [propose(third, order) for order in (dividend, other_terms, revoked)]
        await settle([*late, *again, *self.enact(register, reuse)])

        voters, self.officers = self.officers, [second, third, self.new_key()]
        change = [self.call(key, register, "propose", action=self.appointment()) for key in voters[:2]]
        await settle([*change, *self.fund([self.officers[2].address])])

        granted = [propose(key, grant) for key in self.officers]
        await settle([await approve(second, proposed[3]), propose(first, stranded), *granted])
        await settle([propose(third, stranded)])
        await self.read_results()

    async def open_ballot(self, closes_ms: int | None) -> str:
        id, question = new_name(), {"text": "Well?", "choices": ["a", "b", "c"], "closes_ms": closes_ms}
        opening = self.enact(self.treasury.ballots, {"Open": {"id": id, "question": question}})
        await self.settle(opening)
        if any("Done" in result for result in await asyncio.gather(*map(self.result, opening))):
            self.opened[id] = self.sender.height
        return id

    def votes(self, id: str, keys: Sequence[Signer], choices: range = range(3)) -> list[Signed]:
        return [self.vote(key, id, self.rng.choice(choices)) for key in keys]

    def vote(self, key: Signer, id: str, choice: int) -> Signed:
        earlier = self.voted.setdefault((id, key.address), [])
        signed = self.call(
            key, self.treasury.ballots, "cast_vote", ballot=id, choice=choice, replaces=earlier
        )
        earlier.append(signed.transaction.nonce)
        return signed

    def some(self, part: float) -> list[Signer]:
        return self.rng.sample(list(self.keys.values()), round(part * len(self.keys)))

    async def ballots(self) -> None:
        """One ballot that officers close, and one whose deadline passes while its votes wait for a lock."""
        sender, ballots, (first, second, _) = self.sender, self.treasury.ballots, self.officers
        plain = await self.open_ballot(None)

        votes = self.votes(plain, self.some(0.9))
        amendment, concerned = self.amendment()
        funding = self.fund([key.address for key in concerned[-2:]])
        await self.settle([*votes, *self.enact(self.treasury.register, amendment), *funding])

        votes = self.votes(plain, [*self.some(0.2), *concerned, self.stranger])
        spoilt = self.votes(plain, self.some(0.02), range(3, 4))
        await self.settle([*votes, *spoilt, self.call(first, ballots, "tally", id=plain)])

        deadline = sender.time_ms + DEADLINE_BLOCKS * self.params.block_time_ms
        closing = self.enact(ballots, {"Close": {"id": plain}})
        timed, _ = await asyncio.gather(self.open_ballot(deadline), self.settle(closing))

        # Without a tip this tally keeps the lock until it is cancelled.
        slow = self.call(first, ballots, "tally", hurry=False, id=plain)
        too_soon = [
            *self.enact(ballots, {"Close": {"id": timed}}),
            self.call(second, ballots, "tally", id=timed),
        ]
        timely = [slow, *too_soon, *self.votes(timed, self.some(0.6)), *self.votes(plain, self.some(0.02))]
        await sender.send(timely)
        while sender.time_ms <= deadline:
            await asyncio.sleep(0.05)
        late = self.votes(timed, self.some(0.1))
        await sender.send(late)
        await sender.wait([*timely, *late], sender.held)
        await sender.send([first.sign(api.Cancel(slow.transaction.nonce))])
        await sender.wait([*timely, *late], sender.ended)
        await self.settle([])

        await self.cancel_in_line(plain)
        tallies = [self.call(second, ballots, "tally", id=id) for id in (plain, timed)]
        await self.settle([self.call(self.stranger, ballots, "tally", id=plain), *tallies])
        await self.read_results()

    async def cancel_in_line(self, uncounted: str) -> None:
        """A waiting call is cancelled between two approvals. Before rules 5, an officer's lapses both."""
        sender, ballots = self.sender, self.treasury.ballots
        question = {"text": "Still?", "choices": ["a", "b"], "closes_ms": None}
        earlier, later = self.enact(ballots, {"Open": {"id": new_name(), "question": question}})
        await self.settle([earlier])
        lock = self.call(self.officers[0], ballots, "tally", hurry=False, id=uncounted)
        await sender.send([lock])
        await sender.wait([lock], sender.held)
        key = self.rng.choice((self.stranger, self.officers[1]))
        regretted = self.votes(uncounted, [key])
        await sender.send([*regretted, later])
        await sender.wait(regretted, sender.held)
        await self.settle([key.sign(api.Cancel(regretted[0].transaction.nonce))])
        await sender.wait([lock, later], sender.ended)
        await self.settle([])

    def question(self, height: int) -> tuple[str, str, Json]:
        """A view that a node at this height can answer: its contract, method and arguments."""
        rng, treasury = self.rng, self.treasury
        who = {"Id": rng.choice(rng.choice((self.member_ids, self.member_ids[-8:])))}
        views: list[tuple[str, str, Json]] = [
            (treasury.register, "summary", {}),
            (treasury.register, "officers", {}),
            (treasury.register, "member", {"who": who}),
            (rng.choice(list(treasury.interfaces)), "proposals", {}),
        ]
        if self.payment_ids:
            views += [(treasury.fund, "payment", {"id": rng.choice(self.payment_ids[-8:])})] * 2
            views.append((treasury.fund, "proposals", {}))
        if opened := [id for id, since in self.opened.items() if since <= height]:
            id = rng.choice(opened[-3:])
            views.append((treasury.ballots, "ballot", {"id": id}))
            views += [(treasury.ballots, "standing", {"ballot": id, "who": who})] * 2
        return rng.choice(views)
