"""`contract build` refuses a sound contract whose declarations are aligned with tabs.

The compiler counts a tab as four columns and a Chinese letter as two, and the survey each as one. So it
looks past the constant, and advises writing `const NAME: … = …::new(PREFIX)`, which is what stands there.
--control aligns with spaces.
"""

import os

from harness.case import CONTROL, WORK, say, verdict
from harness.net import Net

GAP = " " if CONTROL else "\t"
SOURCE = f"""#![no_std]
use marrowgate_sdk::prelude::*;
const DEBTS:{GAP * 2}Map<u32, u64>{GAP * 3}= Map::new(b'd');
#[contract]
mod bank {{
    use super::*;
    #[call]
    fn owe(member: u32, amount: u64) {{ DEBTS.insert(&member, &amount); }}
}}"""
os.environ["CARGO_TARGET_DIR"], os.environ["CARGO_BUILD_JOBS"] = str(WORK / "target"), "4"
net, project = Net(), WORK / "bank"
net.json("contract", "new", project)
(project / "src/lib.rs").write_text(SOURCE)
built = net.attempt("contract", "build", project)
say(built.stderr.splitlines()[-1])
assert built.returncode == 0 or "may make several collections" in built.stderr
verdict(built.returncode, "a contract with one collection is refused", "it builds")
