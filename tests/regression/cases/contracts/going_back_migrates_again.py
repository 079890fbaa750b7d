"""Going back to the last version of a contract runs its migration a second time, unasked.

Version 2 has a migration that turns a debt in euros into cents. Version 3 leaves it out, as `contract
upgrade` would otherwise stop to ask. Version 3 is faulty, so the author goes back with the same command
that installed version 2. That compares the file only with the present code, though the chain keeps every
replaced module, and it does not print which migration it runs. A debt of 500 cents becomes 50,000.
With --control version 3 keeps the migration, so that the command asks.
"""

import os
import shutil
from pathlib import Path

from harness.case import CONTROL, WORK, say, verdict
from harness.net import Net

MIGRATION = "#[migrate] fn to_cents() { DEBT.set(&(100 * DEBT.get().unwrap())); }"
os.environ["CARGO_TARGET_DIR"], os.environ["CARGO_BUILD_JOBS"] = str(WORK / "target"), "4"
net, project = Net(), WORK / "loan"
net.json("contract", "new", project)


def version(number: int, more: str) -> Path:
    (project / "src/lib.rs").write_text(f"""use marrowgate_sdk::prelude::*;
      const DEBT: Value<u32> = Value::new(b'd');
      #[contract]
      mod loan {{
          use super::*;
          #[init] fn lend() {{ DEBT.set(&5); }}
          #[view] fn debt() -> Option<u32> {{ DEBT.get() }}
          #[view] fn version() -> u32 {{ {number} }}
          {more}
      }}""")
    net.json("contract", "build", project)
    return Path(shutil.copy(project / "loan.wasm", WORK / f"v{number}.wasm"))


first, second, third = version(1, ""), version(2, MIGRATION), version(3, MIGRATION * CONTROL)
loan = net.json("contract", "deploy", first, "--upgradable")["contract"]
net.json("contract", "call", loan, "lend")
net.json("contract", "upgrade", loan, second)
net.json("contract", "upgrade", loan, third, *["--no-migration"] * CONTROL)
assert net.json("contract", "view", loan, "debt")["result"] == 500
net.run("contract", "upgrade", loan, second)
debt = net.json("contract", "view", loan, "debt")["result"]
say("the debt of 500 cents is now", debt)
verdict(debt != 500, "the migration ran twice, and nothing asked or said so", "the migration ran once")
