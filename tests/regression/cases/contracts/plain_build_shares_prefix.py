"""A contract that is built with plain `cargo build` can give two collections one prefix.

Only `contract build` checks. On the chain a debt then reads as a deposit. With --control the prefixes differ.
"""

import json
import subprocess

from harness.case import CONTROL, WORK, verdict
from harness.net import Net

SOURCE = f"""#![no_std]
use marrowgate_sdk::prelude::*;
const DEPOSITS: Map<u32, u64> = Map::new(b'd');
const DEBTS: Map<u32, u64> = Map::new(b'{"o" if CONTROL else "d"}');
#[contract]
mod bank {{
    use super::*;
    #[call]
    fn owe(member: u32, amount: u64) {{ DEBTS.insert(&member, &amount); }}
    #[view]
    fn deposit(member: u32) -> Option<u64> {{ DEPOSITS.get(&member) }}
}}"""
net, project = Net(), WORK / "bank"
net.json("contract", "new", project)
(project / "src/lib.rs").write_text(SOURCE)
build = ["cargo", "build", "-j4", "--release", "--target=wasm32-unknown-unknown", "--target-dir=target"]
built = subprocess.run(build, cwd=project, capture_output=True, text=True)
if built.returncode:
    assert not CONTROL and "prefix" in built.stderr, built.stderr
    verdict(False, "the build refused it")
module = project / "target/wasm32-unknown-unknown/release/bank.wasm"
deployed = net.attempt("--json", "contract", "deploy", module)
if deployed.returncode:
    assert not CONTROL and "share the prefix" in deployed.stderr, deployed.stderr
    verdict(False, "the deployment refused it")
contract = json.loads(deployed.stdout)["contract"]
net.json("contract", "call", contract, "owe", '{"member": 7, "amount": 500}')
result = net.json("contract", "view", contract, "deposit", '{"member": 7}').get("result")
verdict(result is not None, f"a debt reads as a deposit of {result}", "the collections are apart")
