"""Verifies a balance proof: its handovers, its final certificate, and the chunks against its root."""

import struct
from collections.abc import Collection, Iterable, Iterator
from dataclasses import dataclass, replace

from blake3 import blake3
from nacl.exceptions import CryptoError
from nacl.signing import VerifyKey

from . import api
from .wire import raw_address, sized, u64, u128

EMPTY = bytes(32)
BUCKET, BRANCH = 1, 2
ACCOUNTS, CREDITS, LAYERS, FACTS, NAMESAKES = 0, 1, 2, 9, 10
ADD, REMOVE, PARAMS, STEWARD, RULES = range(5)
ROUNDS_PER_EPOCH = 10**12
PUBLISHED = b"\1"
FINALIZE = b"\2"


class Rejected(Exception):
    """The proof shows nothing."""


@dataclass(frozen=True)
class Entry:
    key: bytes
    value: bytes
    links: list[bytes]


@dataclass(frozen=True)
class Committee:
    keys: tuple[bytes | None, ...]  # By id. One that has left leaves a gap.
    chosen_quorum: int | None
    timeline: bytes = b""  # The first has no id.

    @classmethod
    def first(cls, genesis: api.Genesis) -> "Committee":
        return cls(tuple(raw_address(each.key) for each in genesis.producers), genesis.params.final_quorum)

    def quorum(self) -> int:
        count = sum(key is not None for key in self.keys)
        return self.chosen_quorum or (count // 2 + 1 if count < 4 else 2 * count // 3 + 1)

    def without(self, leavers: Collection[int], timeline: bytes) -> "Committee":
        keys = tuple(None if id in leavers else key for id, key in enumerate(self.keys))
        return Committee(keys, None, timeline or self.timeline)

    def hash(self, chain: bytes, epoch: int) -> str:
        seats = [struct.pack("<H", id) + key for id, key in enumerate(self.keys) if key]
        fields = [chain, u64(epoch), struct.pack("<I", len(seats)), *seats, struct.pack("<H", len(self.keys))]
        return blake3(
            b"cmte" + b"".join(fields) + optional_u16(self.chosen_quorum) + self.timeline
        ).hexdigest()

    def after(self, change: bytes) -> "Committee":
        tag, fields = change[0], change[1:]
        if tag == ADD:
            at = 4 + int.from_bytes(fields[:4], "little")
            return replace(self, keys=(*self.keys, fields[at : at + 32]))
        if tag == REMOVE:
            return replace(self, keys=tuple(None if key == fields[:32] else key for key in self.keys))
        if tag == PARAMS:
            option = fields[7 * 8 + 16 + 1 :]
            return replace(self, chosen_quorum=int.from_bytes(option[1:3], "little") if option[0] else None)
        if tag in (STEWARD, RULES):
            return self
        raise Rejected(f"it has a change of the unknown kind {tag}")


def optional_u16(number: int | None) -> bytes:
    return b"\0" if number is None else struct.pack("<BH", 1, number)


def final_quorum(genesis: api.Genesis) -> int:
    return Committee.first(genesis).quorum()


def chain_id(genesis: api.Genesis) -> bytes:
    params, quorum = genesis.params, genesis.params.final_quorum
    numbers = [genesis.time, params.block_time_ms, params.block_units, params.step_units, params.max_live]
    numbers += [params.step_gap_blocks, params.ordinary_units, params.max_memory_bytes]
    fields = [
        sized(genesis.name.encode()),
        *map(u64, numbers),
        u128(params.unit_price),
        bytes([params.decimals]),
    ]
    fields += [optional_u16(quorum), raw_address(genesis.fee_account)]
    for items in (
        [sized(producer.name.encode()) + raw_address(producer.key) for producer in genesis.producers],
        [raw_address(each.address) + u128(each.balance) for each in genesis.allocations],
    ):
        fields += [struct.pack("<I", len(items)), *items]
    if genesis.rules is not None:
        fields.append(struct.pack("<H", genesis.rules))
    return blake3(b"gnss" + b"".join(fields)).digest()[:16]


def verify_votes(certificate: api.Certificate, committees: list[Committee], chain: bytes) -> None:
    block, voters = certificate.block, [voter for voter, _ in certificate.signatures]
    if (epoch := block.round // ROUNDS_PER_EPOCH) >= len(committees):
        raise Rejected(f"no handover leads to epoch {epoch}")
    committee = committees[epoch]
    if certificate.phase != "finalize" or len(voters) < committee.quorum():
        raise Rejected(f"it has {len(voters)} {certificate.phase} votes")
    if voters != sorted(set(voters)) or voters[-1] >= len(committee.keys):
        raise Rejected(f"its voters are {voters}")
    vote = FINALIZE + u64(block.round) + u64(block.height) + bytes.fromhex(block.hash + block.state_root)
    message = b"\x0fmarrowgate.vote" + blake3(b"sign" + (committee.timeline[:16] or chain) + vote).digest()
    for voter, signature in certificate.signatures:
        if not (key := committee.keys[voter]):
            raise Rejected(f"producer {voter} has left")
        try:
            VerifyKey(key).verify(message, bytes.fromhex(signature))
        except CryptoError as error:
            raise Rejected(f"producer {voter} did not sign it") from error


def verify_certificate(
    certificate: api.Certificate,
    genesis: api.Genesis,
    handovers: Iterable[api.Handover] = (),
    restarts: Collection[str] = (),
) -> None:
    committees, chain = [Committee.first(genesis)], chain_id(genesis)
    for epoch, handover in enumerate(handovers, start=1):
        if not handover.certificate:
            committees.append(committees[-1].without(handover.leavers, bytes.fromhex(handover.timeline)))
            if committees[-1].hash(chain, epoch) not in restarts:
                raise Rejected(f"nobody has accepted its restart without {handover.leavers}")
            continue
        verify_votes(handover.certificate, committees, chain)
        block, chunks = handover.certificate.block, Chunks(bytes.fromhex(handover.proof))
        ledger = chunks.get(bytes.fromhex(block.state_root), b"ledger.1")
        decision = ledger and chunks.get(ledger.links[FACTS], b"\x10" + epoch.to_bytes(8, "big"))
        if not decision or block.round // ROUNDS_PER_EPOCH != epoch - 1:
            raise Rejected(f"it shows no decision on epoch {epoch}")
        committees.append(committees[-1].after(decision.value))
    verify_votes(certificate, committees, chain)


def nibbles(data: bytes) -> list[int]:
    return [half for byte in data for half in divmod(byte, 16)]


class Chunks:
    def __init__(self, proof: bytes) -> None:
        self.by_hash: dict[bytes, bytes] = {}
        at = 4
        for _ in range(int.from_bytes(proof[:4], "little")):
            end = at + 4 + int.from_bytes(proof[at : at + 4], "little")
            self.by_hash[blake3(proof[at + 4 : end]).digest()] = proof[at + 4 : end]
            at = end

    def under(self, root: bytes, prefix: bytes) -> Iterator[Entry]:
        """Every entry whose key begins with the prefix."""
        if root == EMPTY:
            return
        if (chunk := self.by_hash.get(root)) is None:
            raise Rejected(f"it lacks the chunk {root.hex()}")
        kind, count = struct.unpack_from("<BH", chunk)
        links = (chunk[3 + 32 * n : 35 + 32 * n] for n in range(count))
        body = chunk[3 + 32 * count :]
        if kind == BUCKET:
            while body:
                key_length, value_length, link_count = struct.unpack_from("<HIB", body)
                key, body = body[7 : 7 + key_length], body[7 + key_length :]
                entry = Entry(key, body[:value_length], [next(links) for _ in range(link_count)])
                body = body[value_length:]
                if key.startswith(prefix):
                    yield entry
        elif kind == BRANCH:
            depth, slots = struct.unpack_from("<HI", body)
            shared, wanted = nibbles(body[22:])[:depth], nibbles(prefix)
            if shared[: len(wanted)] == wanted[:depth]:
                for slot, link in zip((s for s in range(17) if slots >> s & 1), links, strict=True):
                    if len(wanted) <= depth or slot == 1 + wanted[depth]:
                        yield from self.under(link, prefix)
        else:
            raise Rejected(f"the chunk {root.hex()} is not part of a tree")

    def get(self, root: bytes, key: bytes) -> Entry | None:
        """For trees in which no key is a prefix of another."""
        return next(self.under(root, key), None)


def verify(proof: api.BalanceProof, genesis: api.Genesis, restarts: Collection[str] = ()) -> int:
    """Returns how much of the balance lies in credits that are not folded yet."""
    verify_certificate(proof.certificate, genesis, proof.handovers, restarts)
    block, chunks = proof.certificate.block, Chunks(bytes.fromhex(proof.proof))
    if block.height != proof.height:
        raise Rejected(f"its certificate is for block {block.height}")
    if not (ledger := chunks.get(bytes.fromhex(block.state_root), b"ledger.1")):
        raise Rejected("its root holds no ledger")
    owner, credits = raw_address(proof.address), 0
    namesakes = ledger.links[NAMESAKES] if len(ledger.links) > NAMESAKES else EMPTY
    account = chunks.get(namesakes, blake3(owner).digest()) or chunks.get(ledger.links[ACCOUNTS], owner)
    base = int.from_bytes(account.value[:16], "little") if account else 0
    for credit in chunks.under(ledger.links[CREDITS], owner):
        layer = chunks.get(ledger.links[LAYERS], credit.key[32:])
        if layer and layer.value.startswith(PUBLISHED):
            credits += int.from_bytes(credit.value, "little")
    if base + credits != int(proof.balance):
        raise Rejected(f"it shows a balance of {base + credits}, not {proof.balance}")
    return credits
