"""Addresses, and the encoding and signing of transactions."""

import functools
import itertools
import struct
from collections.abc import Callable
from typing import Any

from blake3 import blake3
from nacl.signing import SigningKey

from .api import (
    Action,
    Basis,
    Call,
    Cancel,
    Deploy,
    Guard,
    Keys,
    Transaction,
    Transfer,
    TransferToken,
    Upgrade,
)
from .record import Signed

ALPHABET = "qpzry9x8gf2tvdw0s3jn54khce6mua7l"
BECH32M = 0x2BC830A3
GENERATOR = (0x3B6A57B2, 0x26508E6D, 0x1EA119FA, 0x3D4233DD, 0x2A1462B3)
EXPANDED_PREFIX = [3, 3, 0, 13, 7]


def address(raw: bytes) -> str:
    """32 bytes in bech32m (BIP 350) with the prefix `mg`."""
    padded = int.from_bytes(raw) << 4
    digits = [padded >> shift & 31 for shift in range(255, -1, -5)]
    check = 1
    for digit in EXPANDED_PREFIX + digits + [0] * 6:
        top, check = check >> 25, (check & 0x1FFFFFF) << 5 ^ digit
        for bit, term in enumerate(GENERATOR):
            if top >> bit & 1:
                check ^= term
    digits += [(check ^ BECH32M) >> shift & 31 for shift in range(25, -1, -5)]
    return "mg1" + "".join(ALPHABET[digit] for digit in digits)


@functools.cache
def raw_address(text: str) -> bytes:
    padded = 0
    for letter in text[3:-6]:
        padded = padded << 5 | ALPHABET.index(letter)
    return (padded >> 4).to_bytes(32)


def u64(number: int) -> bytes:
    return struct.pack("<Q", number)


def u128(number: int | str) -> bytes:
    return int(number).to_bytes(16, "little")


def sized(data: bytes) -> bytes:
    return struct.pack("<I", len(data)) + data


def u32(number: int) -> bytes:
    return struct.pack("<I", number)


def numbers(items: list[Any]) -> bytes:
    """A sized list of accounts' numbers, or of pairs of them."""
    flat = (number for item in items for number in (item if isinstance(item, list) else [item]))
    return u32(len(items)) + b"".join(map(u32, flat))


def contract_address(deployment: Transaction) -> str:
    return address(blake3(b"ctrt" + raw_address(deployment.sender) + u64(deployment.nonce)).digest())


def member_account(guardian: str, number: int) -> str:
    tag = raw_address(guardian)[:18]
    return address(blake3(b"mmbr" + tag).digest()[:8] + tag + b"mb" + number.to_bytes(4, "big"))


CHANGES = ("claim", "add", "drop", "object", "withdraw_objection")
ORDERS = ("invite", "void_batch", "void_invitations", "replace_keys", "take_back", "set_allowance")
TAKE_BACK_WITH_AMOUNT = b"\7"
FIELDS: dict[str, Callable[[Any], bytes]] = {
    **dict.fromkeys(("inviter", "key", "to"), raw_address),
    **dict.fromkeys(("expires", "delay_ms", "period_ms"), u64),
    "invitation": bytes.fromhex,
    "member": u32,
    "members": numbers,
    **dict.fromkeys(("amount", "most"), u128),
}


def tagged(types: tuple[str, ...], value: dict[str, Any]) -> bytes:
    """The value's fields must be in the documented order."""
    fields = (FIELDS[name](field) for name, field in value.items() if name != "type")
    tag = TAKE_BACK_WITH_AMOUNT if "most" in value else bytes([types.index(value["type"])])
    return tag + b"".join(fields)


def encode(action: Action) -> bytes:
    match action:
        case Transfer():
            fields = raw_address(action.to) + u128(action.amount)
            return b"\0" + fields if action.memo is None else b"\x10" + fields + sized(action.memo.encode())
        case TransferToken():
            return b"\x40" + raw_address(action.to) + raw_address(action.token) + u128(action.amount) + b"\0"
        case Deploy():
            reads = u32(len(action.reads)) + b"".join(map(raw_address, action.reads))
            return (b"\x30" if action.upgradable else b"\1") + sized(bytes.fromhex(action.code)) + reads
        case Call():
            what = sized(action.method.encode()) + sized(bytes.fromhex(action.input))
            money = u128(action.value) + u64(action.max_units) + u128(action.tip)
            fields = raw_address(action.contract) + what + money
            memory = struct.pack("<H", action.max_memory_mib) if action.max_memory_mib else b""
            if isinstance(action, Upgrade):
                code = bytes.fromhex(action.replaces) + sized(bytes.fromhex(action.code))
                return b"\x31" + fields + code + bytes([bool(memory)]) + memory
            if tokens := action.tokens:
                attached = raw_address(tokens.token) + u128(tokens.amount)
                return b"\x41" + fields + attached + bytes([bool(memory)]) + memory
            return (b"\x32" if memory else b"\2") + fields + memory
        case Cancel():
            return b"\3" + u64(action.nonce)
        case Keys():
            return b"\x11" + tagged(CHANGES, action.change)
        case Guard(motion):
            fields = raw_address(motion["guardian"]) + u64(motion["until"]) + tagged(ORDERS, motion["order"])
            return b"\x12" + fields + b"\1" + u32(action.approval)


class Signer:
    """A key that counts its nonces upward. It signs for its own address, or for a member's account."""

    def __init__(self, seed: bytes, chain: str, first_nonce: int = 0, account: str | None = None) -> None:
        self.key = SigningKey(seed)
        self.chain = chain
        self.own_address = address(bytes(self.key.verify_key))
        self.address = account or self.own_address
        self.nonces = itertools.count(first_nonce)

    def sign(
        self, action: Action, nonce: int | None = None, expires: int | None = None, basis: Basis | None = None
    ) -> Signed:
        nonce = next(self.nonces) if nonce is None else nonce
        key = None if self.address == self.own_address else self.own_address
        expiry, named = b"" if expires is None else u64(expires), raw_address(key) if key else b""
        seen = u32(basis.turn) + u64(basis.term) + u32(basis.version) if basis else b""
        options = bytes([bool(expiry) + 2 * bool(named) + 4 * bool(seen)]) + expiry + named + seen
        body = bytes.fromhex(self.chain) + raw_address(self.address) + u64(nonce) + options + encode(action)
        digest = blake3(b"txid" + body).digest()
        signature = self.key.sign(b"\x0dmarrowgate.tx" + digest).signature
        transaction = Transaction(
            self.chain, self.address, nonce, expires, action, signature.hex(), key, basis
        )
        return Signed(digest.hex(), len(body) + len(signature), transaction)

    def invite(self, once: "Signer") -> str:
        """Lets that one-time key claim its account."""
        invited = bytes.fromhex(self.chain) + raw_address(once.address) + raw_address(once.own_address)
        return self.key.sign(b"\x11marrowgate.invite" + blake3(b"sign" + invited).digest()).signature.hex()
