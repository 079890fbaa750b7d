"""`contract build` accepts one file as two modules, through a plain `mod` in a file that is named twice.

The modules of a file that a `path` names lie beside it, but the check looks in the folder of its name first.
A debt then reads as a deposit. With --control `src/book/sum.rs` does not exist, and the build is refused.
"""

import os

from harness.case import CONTROL, WORK, verdict
from harness.net import Net

FILES = {
    "src/lib.rs": """#![no_std]
        use marrowgate_sdk::prelude::*;
        #[path = "book.rs"] mod debts;
        #[path = "book.rs"] mod deposits;
        #[contract]
        mod bank {
            use super::*;
            #[call]
            fn borrow() { debts::sum::SUM.set(&900); }
            #[view]
            fn deposit() -> Option<u32> { deposits::sum::SUM.get() }
        }""",
    "src/book.rs": "pub mod sum;",
    "src/sum.rs": "use marrowgate_sdk::prelude::*;\npub const SUM: Value<u32> = Value::new(b's');\n",
    "src/book/other.rs" if CONTROL else "src/book/sum.rs": "",
}
os.environ["CARGO_TARGET_DIR"], os.environ["CARGO_BUILD_JOBS"] = str(WORK / "target"), "4"
net, project = Net(), WORK / "bank"
net.json("contract", "new", project)
for name, text in FILES.items():
    (project / name).parent.mkdir(parents=True, exist_ok=True)
    (project / name).write_text(text)
built = net.attempt("contract", "build", project)
if built.returncode:
    assert "prefix b's'" in built.stderr, built.stderr
    verdict(False, "the build is refused")
contract = net.json("contract", "deploy", project / "bank.wasm")["contract"]
net.json("contract", "call", contract, "borrow")
result = net.json("contract", "view", contract, "deposit")["result"]
verdict(result, "it builds, and a debt reads as a deposit", "the deposit is right")
