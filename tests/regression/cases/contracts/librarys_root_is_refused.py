"""`contract build` refuses a sound contract whose library declares a collection in its own `src/lib.rs`.

The contract includes a file that its build script writes. The library is a crate, which is compiled once.
The error says to declare the collection in `src/lib.rs`, where it is. --control leaves out the `include!`.
"""

import os

from harness.case import CONTROL, WORK, verdict
from harness.net import Net

INCLUDE = "" if CONTROL else 'include!(concat!(env!("OUT_DIR"), "/rates.rs"));'
FILES = {
    "build.rs": """fn main() {
        std::fs::write(std::env::var("OUT_DIR").unwrap() + "/rates.rs", "pub const RATE: u32 = 3;").unwrap();
    }""",
    "book/Cargo.toml": """[package]
        name = "book"
        version = "0.1.0"
        edition = "2024"
        [dependencies]
        marrowgate-sdk = { path = "../.marrowgate/crates/sdk" }""",
    "book/src/lib.rs": """#![no_std]
        use marrowgate_sdk::prelude::*;
        #[collection]
        pub const SUM: Value<u32> = Value::new(b's');""",
    "src/lib.rs": f"""#![no_std]
        use marrowgate_sdk::prelude::*;
        {INCLUDE}
        #[contract]
        mod bank {{
            #[call]
            fn borrow() {{ book::SUM.set(&900); }}
        }}""",
}
os.environ["CARGO_TARGET_DIR"], os.environ["CARGO_BUILD_JOBS"] = str(WORK / "target"), "4"
net, project = Net(), WORK / "bank"
net.json("contract", "new", project)
for name, text in FILES.items():
    (project / name).parent.mkdir(parents=True, exist_ok=True)
    (project / name).write_text(text)
manifest = project / "Cargo.toml"
manifest.write_text(manifest.read_text().replace("[dependencies]\n", '[dependencies]\nbook.path = "book"\n'))
built = net.attempt("contract", "build", project)
assert not built.returncode or "prefix" in built.stderr, built.stderr
verdict(built.returncode, "a sound contract is refused", "it builds")
