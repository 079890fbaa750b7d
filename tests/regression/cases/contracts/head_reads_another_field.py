"""`heads` with a struct that names a later field builds, and reads the first field in its place.

docs/reference/contracts.md says that the build fails unless the stored type begins with the fields that are
asked for. The check ignores their names, so `OnlyDeposit { deposit }` gets `Account`'s `debt`. --control has
`debt` in it too.
"""

import os

from harness.case import CONTROL, WORK, say, verdict
from harness.net import Net

SOURCE = f"""#![no_std]
use marrowgate_sdk::prelude::*;
#[data]
struct Account {{ debt: Amount, deposit: Amount, name: String }}
#[data]
struct OnlyDeposit {{ {"debt: Amount," * CONTROL} deposit: Amount }}
const ACCOUNTS: Map<u32, Account> = Map::new(b'a');
#[contract]
mod bank {{
    use super::*;
    #[call]
    fn open(member: u32, account: Account) {{ ACCOUNTS.insert(&member, &account); }}
    #[view]
    fn deposit(member: u32) -> Option<Amount> {{
        ACCOUNTS.heads::<OnlyDeposit>().get(&member).map(|it| it.deposit)
    }}
}}"""
os.environ["CARGO_TARGET_DIR"], os.environ["CARGO_BUILD_JOBS"] = str(WORK / "target"), "4"
net, project = Net(), WORK / "bank"
net.json("contract", "new", project)
(project / "src/lib.rs").write_text(SOURCE)
built = net.attempt("contract", "build", project)
if built.returncode:
    assert "does not begin with" in built.stderr, built.stderr
    verdict(False, "the build is refused")
contract = net.json("contract", "deploy", project / "bank.wasm")["contract"]
account = '{"member": 7, "account": {"debt": 900, "deposit": 5, "name": "Ann"}}'
net.json("contract", "call", contract, "open", account)
result = net.json("contract", "view", contract, "deposit", '{"member": 7}')["result"]
say("with a debt of 900 and a deposit of 5, the deposit reads as", result)
verdict(result != "5", "it builds, and a debt reads as a deposit", "the deposit is right")
