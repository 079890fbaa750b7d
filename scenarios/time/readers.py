#!/usr/bin/env python3
"""Reads random members' balances from one node at a fixed rate, beside a bench on another machine.

It takes reads off a load machine that cannot make them all. It has no book, so it checks only
that each is answered. Every 10 s it prints a line of JSON.
"""

import argparse
import asyncio
import json
import random
import time
from typing import cast

ALPHABET = "qpzry9x8gf2tvdw0s3jn54khce6mua7l"
GENERATOR = [0x3B6A57B2, 0x26508E6D, 0x1EA119FA, 0x3D4233DD, 0x2A1462B3]
BECH32M, PREFIX = 0x2BC830A3, [3, 3, 0, 13, 7]
# A member's number is the last 32 of the 256 bits, and 4 bits of padding follow it.
NUMBER_LETTERS, NUMBER_MASK = 8, (1 << 36) - 1
CONNECTIONS, WINDOW_S = 512, 10


def checksum(state: int, letters: list[int]) -> int:
    for letter in letters:
        top, state = state >> 25, (state & 0x1FFFFFF) << 5 ^ letter
        for bit, term in enumerate(GENERATOR):
            if top >> bit & 1:
                state ^= term
    return state


def split(number: int, count: int) -> list[int]:
    return [number >> 5 * place & 31 for place in reversed(range(count))]


class Members:
    """The addresses of a register's members, given any one of them."""

    def __init__(self, address: str) -> None:
        letters = [ALPHABET.index(it) for it in address[3:-6]]
        self.start = address[: -6 - NUMBER_LETTERS]
        self.state = checksum(1, PREFIX + letters[:-NUMBER_LETTERS])
        self.rest = letters[-NUMBER_LETTERS] << 35 & ~NUMBER_MASK

    def address(self, number: int) -> str:
        letters = split(self.rest | number << 4, NUMBER_LETTERS)
        letters += split(checksum(self.state, letters + [0] * 6) ^ BECH32M, 6)
        return self.start + "".join(ALPHABET[it] for it in letters)


class Tally:
    def __init__(self) -> None:
        self.free: list[Connection] = []
        self.open = 0
        self.waits_ms: list[int] = []
        self.refused = self.unsent = 0

    def report(self) -> None:
        waits = sorted(self.waits_ms) or [0]
        figures = {"at_s": round(time.time()), "answered": len(self.waits_ms)}
        figures |= {"refused": self.refused, "unsent": self.unsent}
        figures |= {"p50_ms": waits[len(waits) // 2], "p99_ms": waits[len(waits) * 99 // 100]}
        print(json.dumps(figures), flush=True)
        self.waits_ms, self.refused, self.unsent = [], 0, 0


class Connection(asyncio.Protocol):
    def __init__(self, tally: Tally) -> None:
        self.tally, self.due_s, self.answer = tally, 0.0, b""

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        self.tally.free.append(self)

    def connection_lost(self, error: Exception | None) -> None:
        self.tally.open -= 1
        if self in self.tally.free:
            self.tally.free.remove(self)
        else:
            self.tally.refused += 1

    def ask(self, address: str, due_s: float) -> None:
        self.due_s, self.answer = due_s, b""
        self.transport.write(f"GET /v1/accounts/{address} HTTP/1.1\r\nhost: n\r\n\r\n".encode())

    def data_received(self, data: bytes) -> None:
        self.answer += data
        if not self.answer.endswith(b"}"):
            return
        if self.answer.startswith(b"HTTP/1.1 200"):
            self.tally.waits_ms.append(round(1000 * (time.time() - self.due_s)))
        else:
            self.tally.refused += 1
        self.tally.free.append(self)


async def keep_connected(tally: Tally, host: str, port: int) -> None:
    while True:
        if tally.open < CONNECTIONS:
            try:
                await asyncio.get_running_loop().create_connection(lambda: Connection(tally), host, port)
                tally.open += 1
                continue
            except OSError:
                pass
        await asyncio.sleep(0.1)


async def main(arguments: argparse.Namespace) -> None:
    members, tally = Members(arguments.member), Tally()
    host, _, port = arguments.node.rpartition(":")
    connecting = [asyncio.create_task(keep_connected(tally, host, int(port))) for _ in range(8)]
    await asyncio.sleep(1)
    began_s = time.time()
    for count in range(arguments.rate * arguments.seconds):
        due_s = began_s + count / arguments.rate
        if due_s > time.time() or count % 16 == 0:
            await asyncio.sleep(due_s - time.time())
        if tally.free:
            tally.free.pop().ask(members.address(random.randint(1, arguments.members)), due_s)
        else:
            tally.unsent += 1
        if (count + 1) % (arguments.rate * WINDOW_S) == 0:
            tally.report()
    for task in connecting:
        task.cancel()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("node", metavar="HOST:PORT")
    parser.add_argument("member", help="the address of any member without a key")
    for option in ["members", "rate", "seconds"]:
        parser.add_argument(option, type=int)
    asyncio.run(main(parser.parse_args()))
