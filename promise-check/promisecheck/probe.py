"""The input of the probe (`probe.wat`), and what it must compute."""

import struct
from dataclasses import dataclass
from pathlib import Path

import wasmtime

from .wire import address, raw_address, u64, u128

MULTIPLIER = 6364136223846793005


def probe_code() -> str:
    return wasmtime.wat2wasm(Path(__file__).with_name("probe.wat").read_text()).hex()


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

    def digest(self, before: int) -> int:
        """The loop's result in closed form, so that it shares no steps with the chain's."""
        power = pow(MULTIPLIER, self.rounds, (MULTIPLIER - 1) << 64)
        return (power * (before ^ self.tag) + (power - 1) // (MULTIPLIER - 1)) % 2**64
