"""Small contracts, assembled with wat2wasm."""

import json
import re

from harness.case import WORK, sh, wait_for
from harness.net import Net

# The numbers of parameters and results of the host's functions.
HOST = {
    "input": (2, 1),
    "output": (2, 0),
    "event": (4, 0),
    "storage_get": (5, 1),
    "storage_set": (4, 0),
    "snapshot_keep": (3, 0),
    "is_contract": (1, 1),
    "origin": (1, 0),
    "context": (1, 0),
    "hash": (3, 0),
    "snapshot_open": (2, 1),
    "iter_open": (5, 1),
    "iter_next": (3, 1),
    "iter_close": (1, 0),
    "transfer": (2, 0),
}
SPIN = '(func (export "main") (loop br 0)) (func (export "nop"))'


def leb(number: int) -> bytes:
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + leb(number >> 7)


def module(body: str, interface: object = None) -> bytes:
    """A module that imports each host function that it calls, with the section of its interface."""
    imports = "".join(
        f'(import "marrowgate" "{name}" (func ${name} (param{" i32" * params}){" (result i32)" * results}))'
        for name, (params, results) in HOST.items()
        if re.search(rf"call \${name}\b", body)
    )
    (WORK / "m.wat").write_text(f"(module {imports} {body})")
    sh("wat2wasm", WORK / "m.wat", "-o", WORK / "m.wasm")
    described = section("marrowgate.interface", json.dumps(interface, separators=(",", ":")).encode())
    return (WORK / "m.wasm").read_bytes() + (described if interface else b"")


def locked_contract(net: Net) -> tuple[str, str]:
    """A contract that a call which never ends has locked, and that call's id."""
    contract = net.deploy(module(SPIN))
    words = ("contract", "call", contract, "main", "--input", "", "--max-units", 10**12, "--wait", "none")
    id = net.json(*words)["id"]
    wait_for(lambda: net.get(f"/v1/accounts/{contract}").get("locked"))
    return contract, id


def section(name: str, data: bytes) -> bytes:
    body = leb(len(name)) + name.encode() + data
    return b"\0" + leb(len(body)) + body


# Stores, beside each nibble of the key of 256 zeros, its 15 siblings. That key then lies under 512 branches.
DEEPEN = """(func $build (export "build") (local $at i32) (local $n i32)
  (loop $bytes
    (local.set $n (i32.const 1))
    (loop $nibbles
      (i32.store8 (local.get $at) (local.get $n))
      (call $storage_set (i32.const 0) (i32.add (local.get $at) (i32.const 1)) (i32.const 0) (i32.const 0))
      (i32.store8 (local.get $at) (i32.shl (local.get $n) (i32.const 4)))
      (call $storage_set (i32.const 0) (i32.add (local.get $at) (i32.const 1)) (i32.const 0) (i32.const 0))
      (br_if $nibbles (i32.lt_u (local.tee $n (i32.add (local.get $n) (i32.const 1))) (i32.const 16))))
    (i32.store8 (local.get $at) (i32.const 0))
    (br_if $bytes (i32.lt_u (local.tee $at (i32.add (local.get $at) (i32.const 1))) (i32.const 256)))))"""
