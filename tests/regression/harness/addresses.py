"""Addresses as text, and sheets of members."""

import hashlib
import random
from collections.abc import Iterable
from pathlib import Path

from nacl.signing import SigningKey

from harness.case import WORK

ALPHABET = "qpzry9x8gf2tvdw0s3jn54khce6mua7l"


def encode(key: bytes) -> str:
    words, check = [int.from_bytes(key, "big") << 4 >> 5 * (51 - i) & 31 for i in range(52)], 1
    for word in [3, 3, 0, 13, 7] + words + [0] * 6:
        top, check = check >> 25, (check & 0x1FFFFFF) << 5 ^ word
        for i, g in enumerate((0x3B6A57B2, 0x26508E6D, 0x1EA119FA, 0x3D4233DD, 0x2A1462B3)):
            check ^= g * (top >> i & 1)
    words += [(check ^ 0x2BC830A3) >> 5 * (5 - i) & 31 for i in range(6)]
    return "mg1" + "".join(ALPHABET[word] for word in words)


def decode(address: str) -> bytes:
    bits = "".join(f"{ALPHABET.index(letter):05b}" for letter in address[3:-6])
    return int(bits[:256], 2).to_bytes(32, "big")


def digest(label: str) -> bytes:
    return hashlib.sha256(label.encode()).digest()


def someone(label: str) -> str:
    """A key's address, as a person has."""
    return encode(bytes(SigningKey(digest(label)).verify_key))


def as_stored(address: bytes) -> bytes:
    """What a pack holds of an address in one piece. A compressed bucket may leave out its ends."""
    return address[8:24]


def crowd(count: int) -> list[tuple[str, str, int]]:
    return [(f"m{i}", encode(digest(f"m{i}")), 1) for i in range(count)]


def sheet(rows: Iterable[tuple[str, str, int | str]]) -> Path:
    file = WORK / f"{random.getrandbits(64):x}.csv"
    file.write_text("member,address,shares\n" + "".join(f"{id},{at},{shares}\n" for id, at, shares in rows))
    return file
