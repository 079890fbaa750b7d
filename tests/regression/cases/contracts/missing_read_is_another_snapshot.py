"""`Snapshot::named` of a contract that the deployment never named reads some other snapshot, and succeeds.

A contract sums two branches' registers, and is deployed with one `--reads` by mistake. Its call first opens a
snapshot that it kept of the first. Opened snapshots are numbered straight after the named ones, so `named(1)`
is that snapshot, and the first branch counts twice. With --control the call opens no snapshot, and fails.
"""

import os

from harness.case import CONTROL, WORK, verdict
from harness.net import Net

OPEN = "" if CONTROL else "Snapshot::named(0).keep(&0u8); let _then = Snapshot::kept(&0u8);"
SOURCE = f"""use marrowgate_sdk::prelude::*;
const SHARES: Value<u32> = Value::new(b's');
#[contract]
mod branch {{
    use super::*;
    #[init]
    fn init() {{ SHARES.set(&700); }}
    #[call]
    fn sum() -> u32 {{
        {OPEN}
        (0..2).map(|branch| SHARES.at(Snapshot::named(branch)).get().unwrap()).sum()
    }}
}}"""
os.environ["CARGO_TARGET_DIR"], os.environ["CARGO_BUILD_JOBS"] = str(WORK / "target"), "4"
net, project = Net(), WORK / "branch"
net.json("contract", "new", project)
(project / "src/lib.rs").write_text(SOURCE)
net.json("contract", "build", project)
north = net.json("contract", "deploy", project / "branch.wasm")["contract"]
net.json("contract", "call", north, "init")
reader = net.json("contract", "deploy", project / "branch.wasm", "--reads", north)["contract"]
summed = net.run("contract", "call", reader, "sum")
verdict(summed.returncode == 0, "a contract that was never named was read as another", "the call fails")
