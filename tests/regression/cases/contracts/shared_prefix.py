"""`contract build` accepts two collections under one prefix, and on the chain each overwrites the other.

The check tells collections apart by the place that declares them. Two that one place makes with the same
types leave one record. That is refused only if the place is outside a `const`. So it misses a constant of a
trait, and a #[track_caller] const fn (which docs/reference/contracts.md recommends) that makes two. Here a
debt then reads as a deposit. --control gives the second collection a prefix of its own.
"""

import os

from harness.case import CONTROL, WORK, say, verdict
from harness.net import Net

SECOND = "b'o'" if CONTROL else "b'd'"
FORMS = {
    "by_trait": f"""
trait Book {{ const PREFIX: u8; const ROWS: Map<u32, u64> = Map::new(Self::PREFIX); }}
struct Deposits;
struct Debts;
impl Book for Deposits {{ const PREFIX: u8 = b'd'; }}
impl Book for Debts {{ const PREFIX: u8 = {SECOND}; }}
fn deposits() -> Map<u32, u64> {{ Deposits::ROWS }}
fn debts() -> Map<u32, u64> {{ Debts::ROWS }}""",
    "by_const_fn": f"""
struct Books {{ deposits: Map<u32, u64>, debts: Map<u32, u64> }}
#[track_caller]
const fn books(deposits: u8, debts: u8) -> Books {{
    Books {{ deposits: Map::new(deposits), debts: Map::new(debts) }}
}}
const BOOKS: Books = books(b'd', {SECOND});
fn deposits() -> Map<u32, u64> {{ BOOKS.deposits }}
fn debts() -> Map<u32, u64> {{ BOOKS.debts }}""",
}
REST = """
#[contract]
mod bank {
    use super::*;
    #[call]
    fn owe(member: u32, amount: u64) { debts().insert(&member, &amount); }
    #[view]
    fn deposit(member: u32) -> Option<u64> { deposits().get(&member) }
}"""
os.environ["CARGO_TARGET_DIR"], os.environ["CARGO_BUILD_JOBS"] = str(WORK / "target"), "4"
net, wrong = Net(), []
for name, form in FORMS.items():
    net.json("contract", "new", WORK / name)
    (WORK / name / "src/lib.rs").write_text("#![no_std]\nuse marrowgate_sdk::prelude::*;" + form + REST)
    built = net.attempt("contract", "build", WORK / name)
    if built.returncode:
        say(name, "is refused:", built.stderr[-600:])
        assert "prefix" in built.stderr, "it did not build for another reason"
        continue
    contract = net.json("contract", "deploy", WORK / name / f"{name}.wasm")["contract"]
    net.json("contract", "call", contract, "owe", '{"member": 7, "amount": 500}')
    result = net.json("contract", "view", contract, "deposit", '{"member": 7}').get("result")
    say(f"{name} builds. After a debt of 500, the member's deposit is {result}")
    wrong += [name] * (result is not None)
verdict(bool(wrong), f"two collections share a prefix in {wrong}", "no collection overwrote another")
