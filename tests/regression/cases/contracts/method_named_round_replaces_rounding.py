"""A method named `round` takes the place of `f64::round`, so another method pays a wrong sum, and runs it.

A savings circle has the call `round`, which begins the next round, and `payout`, which pays 3.5% of the
pot in whole coins. `#[contract]` gives each method its bare name as a linker symbol, and the compiler turns
`f64::round` into a call of the symbol `round`. The module builds with no warning. `payout` succeeds with a
wrong sum, and begins a round that nobody asked for. `log` and `exp` go the same way.
With --control the method is named `next_round`.
"""

import os

from harness.case import CONTROL, WORK, say, verdict
from harness.net import Net

NAME = "next_round" if CONTROL else "round"
SOURCE = f"""use marrowgate_sdk::prelude::*;
const ROUNDS: Value<u32> = Value::new(b'r');
#[contract]
mod circle {{
    use super::*;
    #[call]
    fn {NAME}() {{ ROUNDS.set(&(ROUNDS.get().unwrap_or(0) + 1)); }}
    #[view]
    fn rounds() -> u32 {{ ROUNDS.get().unwrap_or(0) }}
    #[call]
    fn payout() -> Amount {{
        let due = Amount((context().balance.0 as f64 / 1e6 * 0.035).round() as u128 * 1_000_000);
        transfer(&context().caller, due);
        due
    }}
}}"""
os.environ["CARGO_TARGET_DIR"], os.environ["CARGO_BUILD_JOBS"] = str(WORK / "target"), "4"
net, project = Net(), WORK / "circle"
net.json("contract", "new", project)
(project / "src/lib.rs").write_text(SOURCE)
built = net.attempt("contract", "build", project)
if built.returncode:
    assert not CONTROL and "round" in built.stderr, built.stderr
    verdict(False, "the build refuses the name")
circle = net.json("contract", "deploy", project / "circle.wasm")["contract"]
net.json("transfer", circle, 1020)
net.run("contract", "call", circle, "payout")
paid, rounds = 1020 * 10**6 - net.balance(circle), net.json("contract", "view", circle, "rounds")["result"]
say(f"the circle has paid {paid} base units of the 36000000 that were due, and has begun {rounds} rounds")
verdict(
    (paid, rounds) != (36_000_000, 0),
    "`f64::round` ran the contract's method `round`, and the call landed with a wrong sum",
    "the sum is right, and no other method ran",
)
