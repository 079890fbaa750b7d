"""An upgrade swaps two collections of one type, and asks nothing.

A contract has two collections of one type. Its next version gives each the other's prefix, as a slip in a
merge or a renumbering does. `contract upgrade` compares only prefixes and types, and not which collection
has which, so it asks nothing. What was paid then reads as owed. With --control the prefixes stay.
"""

import os
import shutil

from harness.case import CONTROL, WORK, say, verdict
from harness.net import Net

os.environ |= {"CARGO_TARGET_DIR": str(WORK / "target"), "CARGO_NET_OFFLINE": "true"}
net, project = Net(), WORK / "books"
net.json("contract", "new", project)


def build(name: str, top: str, methods: str) -> str:
    text = f"use marrowgate_sdk::prelude::*;\n{top}\n#[contract]\nmod methods {{ use super::*; {methods} }}"
    (project / "src/lib.rs").write_text(text)
    net.json("contract", "build", project)
    return str(shutil.copy(project / "books.wasm", WORK / f"{name}.wasm"))


def version(name: str, paid: str, owed: str) -> str:
    top = f"const PAID: Value<u64> = Value::new(b'{paid}'); const OWED: Value<u64> = Value::new(b'{owed}');"
    methods = f"""#[call] fn put() {{ PAID.set(&1); OWED.set(&900); }}
      #[view] fn owed() -> Option<u64> {{ OWED.get() }}  #[view] fn {name}() {{}}"""
    return build(name, top, methods)


contract = net.json("contract", "deploy", version("first", "a", "b"), "--upgradable")["contract"]
net.json("contract", "call", contract, "put")
net.run("contract", "upgrade", contract, version("second", *("ab" if CONTROL else "ba")))
say("owed, which was 900:", owed := net.json("contract", "view", contract, "owed")["result"])
verdict(owed != "900", "an upgrade that asked nothing has swapped two collections", "they read as before")
