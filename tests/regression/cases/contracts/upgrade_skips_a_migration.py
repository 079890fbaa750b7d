"""An upgrade that skips a version leaves a record unconverted, and asks nothing.

Version 2 of a contract reorders a record and migrates it. Version 3 has only its own migration, which sets
a fee. One deployment is still on version 1, and is upgraded straight to 3. `contract upgrade` could see
that a collection's type has changed and that no `ForeignValue` reads the old one, but any new migration
satisfies it. What was paid then reads as owed. With --control it goes through version 2.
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


DEBT = "const DEBT: Value<Debt> = Value::new(b'a');"
OLD, NEW = (
    f"#[data] struct Debt {{ {it} }} {DEBT}" for it in ("paid: u64, owed: u64", "owed: u64, paid: u64")
)
FOREIGN = (
    "#[data] struct Old { paid: u64, owed: u64 } const OLD: ForeignValue<Old> = ForeignValue::new(b'a');"
)
VIEW = "#[view] fn owed() -> Option<u64> { DEBT.get().map(|it| it.owed) }"
REORDER = """#[migrate] fn reorder() {
  let Old { paid, owed } = OLD.at(Snapshot::at_start()).get().unwrap(); DEBT.set(&Debt { paid, owed }); }"""
first = build("first", OLD, VIEW + "#[call] fn put() { DEBT.set(&Debt { paid: 1, owed: 900 }); }")
contract = net.json("contract", "deploy", first, "--upgradable")["contract"]
net.json("contract", "call", contract, "put")
if CONTROL:
    net.json("contract", "upgrade", contract, build("second", NEW + FOREIGN, VIEW + REORDER))
FEE = "const FEE: Value<u32> = Value::new(b'f');"
net.run(
    "contract", "upgrade", contract, build("third", NEW + FEE, VIEW + "#[migrate] fn fee() { FEE.set(&5); }")
)
say("owed, which was 900:", owed := net.json("contract", "view", contract, "owed")["result"])
verdict(owed != "900", "an upgrade that asked nothing has left a record unconverted", "it reads as before")
