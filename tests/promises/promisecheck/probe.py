"""The input of the probe (`probe.wat`), and what it must compute."""

import struct
from dataclasses import dataclass
from pathlib import Path

import wasmtime
from blake3 import blake3

from .wire import address, raw_address, u64, u128

MULTIPLIER = 6364136223846793005
SPREAD_MIB, SPREAD_PAGES = 4, range(0x10000, 0x3F0000, 4096)
FIRST_RUN_ROUNDS = 100_000
"""More than a first run has units for."""


def probe_code(name: str = "probe") -> str:
    return wasmtime.wat2wasm(Path(__file__).with_name(f"{name}.wat").read_text()).hex()


def wide_code(version: int, is_callable: bool) -> str:
    """Each version of `wide.wat` has a multiplier of its own, and its number as the module's last byte."""
    probe, wide = (Path(__file__).with_name(f"{name}.wat").read_text() for name in ("probe", "wide"))
    fields = (
        probe.partition("(module")[2].rstrip()[:-1].replace(str(MULTIPLIER), str(MULTIPLIER + 4 * version))
    )
    code = wasmtime.wat2wasm(wide.replace("(; the probe ;)", fields))
    for name in [b"marrowgate.callable"] * is_callable + [b"version"]:
        code += bytes([0, len(name) + 2, len(name), *name, version])
    return code.hex()


def code_hash(code: str) -> str:
    return blake3(bytes.fromhex(code)).hexdigest()


def relayed(data: str) -> tuple[str, "Work"]:
    """The callee and its work, from the input of `relay`."""
    return address(bytes.fromhex(data[288:])), Work.decode(data[144:])


@dataclass(frozen=True)
class Work:
    """A call of the probe, which pays `amount` twice. Only `rounds` and `fails` decide its cost."""

    rounds: int
    fails: bool
    tag: int
    amount: int
    payee: str

    def encode(self) -> str:
        head = u64(self.rounds) + u64(self.fails) + u64(self.tag)
        return (head + u128(self.amount) + raw_address(self.payee)).hex()

    @staticmethod
    def decode(text: str) -> "Work":
        rounds, fails, tag, amount, payee = struct.unpack_from("<QQQ16s32s", bytes.fromhex(text))
        return Work(rounds, bool(fails), tag, int.from_bytes(amount, "little"), address(payee))

    def digest(self, before: int, version: int = 0) -> int:
        """The loop's result in closed form, so that it shares no steps with the chain's."""
        factor = MULTIPLIER + 4 * version
        power = pow(factor, self.rounds, (factor - 1) << 64)
        return (power * (before ^ self.tag) + (power - 1) // (factor - 1)) % 2**64
