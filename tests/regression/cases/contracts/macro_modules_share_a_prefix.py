"""`contract build` accepts one file as two modules if a macro writes them, and a debt reads as a deposit.

The count of a file's modules, from F99's fix, sees only a plain `mod` with a plain `#[path]`. It misses one
in a macro, one with `cfg_attr(…, path = …)`, and `mod r#name`. With --control the two are written by hand,
and the build is refused.
"""

import os

from harness.case import CONTROL, WORK, say, verdict
from harness.net import Net

BY_HAND = '#[path = "book.rs"] mod debts; #[path = "book.rs"] mod deposits;'
BY_MACRO = (
    'macro_rules! book { ($it:ident) => { #[path = "book.rs"] mod $it; } } book!(debts); book!(deposits);'
)
SOURCE = f"""#![no_std]
use marrowgate_sdk::prelude::*;
{BY_HAND if CONTROL else BY_MACRO}
#[contract]
mod bank {{
    use super::*;
    #[call]
    fn borrow() {{ debts::SUM.set(&900); }}
    #[view]
    fn deposit() -> Option<u32> {{ deposits::SUM.get() }}
}}"""
os.environ["CARGO_TARGET_DIR"], os.environ["CARGO_BUILD_JOBS"] = str(WORK / "target"), "4"
net, project = Net(), WORK / "bank"
net.json("contract", "new", project)
(project / "src/lib.rs").write_text(SOURCE)
(project / "src/book.rs").write_text("use super::*;\npub const SUM: Value<u32> = Value::new(b's');\n")
built = net.attempt("contract", "build", project)
if built.returncode:
    assert "prefix b's'" in built.stderr, built.stderr
    verdict(False, "the build is refused")
contract = net.json("contract", "deploy", project / "bank.wasm")["contract"]
net.json("contract", "call", contract, "borrow")
result = net.json("contract", "view", contract, "deposit")["result"]
say("after a loan of 900, the deposit reads as", result)
verdict(result, "it builds, and a debt reads as a deposit", "the deposit is right")
