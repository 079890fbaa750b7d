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
    section = b"\x14marrowgate.interface" + json.dumps(interface, separators=(",", ":")).encode()
    return (WORK / "m.wasm").read_bytes() + (b"\0" + leb(len(section)) + section if interface else b"")


def locked_contract(net: Net) -> tuple[str, str]:
    """A contract that a call which never ends has locked, and that call's id."""
    contract = net.deploy(module(SPIN))
    words = ("contract", "call", contract, "main", "--input", "", "--max-units", 10**12, "--wait", "none")
    id = net.json(*words)["id"]
    wait_for(lambda: net.get(f"/v1/accounts/{contract}").get("locked"))
    return contract, id
