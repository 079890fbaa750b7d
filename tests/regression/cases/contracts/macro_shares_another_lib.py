"""`contract build` accepts one file as two modules that a macro writes, if its path ends in `src/lib.rs`.

Any such file, as that of a library beside the contract, is taken for the project's own root. A debt then
reads as a deposit. With --control the file is `src/book.rs`, and the build is refused.
"""

import os

from harness.case import CONTROL, WORK, say, verdict
from harness.net import Net

FILE = "book/src/book.rs" if CONTROL else "book/src/lib.rs"
SOURCE = f"""#![no_std]
use marrowgate_sdk::prelude::*;
macro_rules! book {{ ($it:ident) => {{ #[path = "../{FILE}"] mod $it; }} }}
book!(debts);
book!(deposits);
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
(project / FILE).parent.mkdir(parents=True)
(project / FILE).write_text("use super::*;\npub const SUM: Value<u32> = Value::new(b's');\n")
built = net.attempt("contract", "build", project)
if built.returncode:
    assert "prefix b's'" in built.stderr, built.stderr
    verdict(False, "the build is refused")
contract = net.json("contract", "deploy", project / "bank.wasm")["contract"]
net.json("contract", "call", contract, "borrow")
result = net.json("contract", "view", contract, "deposit")["result"]
say("after a loan of 900, the deposit reads as", result)
verdict(result, "it builds, and a debt reads as a deposit", "the deposit is right")
