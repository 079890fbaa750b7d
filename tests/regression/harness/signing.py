"""Transactions as docs/reference/transactions.md gives them."""

import itertools
import json
import os
import time
from collections.abc import Sequence
from typing import Any

from blake3 import blake3
from nacl.signing import SigningKey

from harness.addresses import decode, encode
from harness.case import broken
from harness.loopback import http
from harness.net import Net

Json = dict[str, Any]
Action = tuple[bytes, Json]
Signed = tuple[str, Json]
COIN = 10**6


def le(number: int, size: int) -> bytes:
    return number.to_bytes(size, "little")


def sized(data: bytes) -> bytes:
    return le(len(data), 4) + data


def transfer(to: str, amount: int) -> Action:
    return b"\0" + decode(to) + le(amount, 16), {"type": "transfer", "to": to, "amount": str(amount)}


def deploy(code: bytes, reads: Sequence[str] = ()) -> Action:
    body = b"\1" + sized(code) + le(len(reads), 4) + b"".join(map(decode, reads))
    return body, {"type": "deploy", "code": code.hex(), "reads": list(reads)}


def call(
    contract: str, method: str, data: bytes = b"", units: int = 2000, value: int = 0, tip: int = 0
) -> Action:
    body = b"\2" + decode(contract) + sized(method.encode()) + sized(data)
    fields = {"type": "call", "contract": contract, "method": method, "input": data.hex()}
    prices = {"value": str(value), "max_units": units, "tip": str(tip)}
    return body + le(value, 16) + le(units, 8) + le(tip, 16), {**fields, **prices}


def cancel(nonce: int) -> Action:
    return b"\3" + le(nonce, 8), {"type": "cancel", "nonce": nonce}


def top_up(nonce: int, units: int, tip: int) -> Action:
    body = b"\4" + le(nonce, 8) + le(units, 8) + le(tip, 16)
    return body, {"type": "top_up", "nonce": nonce, "max_units": units, "tip": str(tip)}


def submit(net: Net, i: int, signed: Sequence[Signed]) -> list[str]:
    """Sends a list once, and gives the ids of those that node i accepted."""
    status, reply = http(net.api(i) + "/v1/transactions", [it for _, it in signed], 30)
    return [it["id"] for it in reply["transactions"] if it["verdict"] == "accepted"] if status == 200 else []


def store(net: Net, i: int, signed: Sequence[Signed]) -> list[str]:
    """The same at a node that may be cut off, which stores what it does not acknowledge."""
    status, reply = http(net.api(i) + "/v1/transactions", [it for _, it in signed], 30)
    verdicts = reply["transactions"] if status == 200 else []
    return [it["id"] for it in verdicts if it["verdict"] == "accepted" or it.get("code") == "in_doubt"]


class Account:
    """The network's funded key, or else a new one with this many base units."""

    def __init__(self, net: Net, funds: int | None = None) -> None:
        self.net, self.nonces, self.chain = net, itertools.count(), net.get("/v1/genesis")["chain"]
        seed = bytes.fromhex(json.loads(net.key.read_text())["seed"]) if funds is None else os.urandom(32)
        self.key = SigningKey(seed)
        self.address = encode(bytes(self.key.verify_key))
        if funds:
            net.json("transfer", self.address, f"{funds // COIN}.{funds % COIN:06}")

    def sign(self, action: Action, nonce: int | None = None, expires: int | None = None) -> Signed:
        """Under rules 6, an order gets its basis and the expiry that goes with it."""
        nonce, more, form, optional = next(self.nonces) if nonce is None else nonce, {}, 0, b""
        if terms := self.order_terms(action[1]):
            basis, expires, form = terms["basis"], terms["expires"], 4
            more = {"basis": basis}
            optional = le(basis["turn"], 4) + le(basis["term"], 8) + le(basis["version"], 4)
        if expires is not None:
            form, optional = form + 1, le(expires, 8) + optional
        head = bytes.fromhex(self.chain) + bytes(self.key.verify_key) + le(nonce, 8)
        digest = blake3(b"txid" + head + bytes([form]) + optional + action[0]).digest()
        signature = self.key.sign(b"\x0dmarrowgate.tx" + digest).signature.hex()
        fields = {"chain": self.chain, "sender": self.address, "nonce": nonce, "expires": expires, **more}
        return digest.hex(), {**fields, "action": action[1], "signature": signature}

    def order_terms(self, action: Json) -> Json | None:
        if action["type"] not in ("upgrade", "approve_upgrade", "stop", "guard"):
            return None
        request = {"sender": self.address, "action": action}
        status, terms = http(self.net.api(0) + "/v1/basis?at=confirmed", request)
        return terms if status == 200 and terms["basis"] else None

    def post(self, signed: Sequence[Signed]) -> list[str]:
        """Sends a list until all of it is taken."""
        for _ in range(80):
            status, reply = http(self.net.api(0) + "/v1/transactions", [it for _, it in signed])
            if status == 200 and "refused" not in json.dumps(reply):
                return [id for id, _ in signed]
            time.sleep(0.25)
        broken(f"not accepted: {str(reply)[:400]}")

    def send(self, *actions: Action) -> list[str]:
        return self.post([self.sign(it) for it in actions])

    def do(self, action: Action, seconds: float = 60) -> Any:
        return self.net.ended(self.send(action)[0], seconds)

    def contract(self, nonce: int) -> str:
        """The address that a deployment with that nonce gets."""
        return encode(blake3(b"ctrt" + bytes(self.key.verify_key) + le(nonce, 8)).digest())

    def deploy(self, code: bytes, reads: Sequence[str] = ()) -> str:
        signed = self.sign(deploy(code, reads))
        done = self.net.ended(self.post([signed])[0])
        assert done.get("status") == "succeeded", done
        return self.contract(signed[1]["nonce"])
