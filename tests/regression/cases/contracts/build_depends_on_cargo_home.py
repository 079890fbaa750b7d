"""Someone rebuilds a contract to compare it with the one on the chain, and gets another module.

Their CARGO_HOME is outside their home, as in many containers, and the module holds that folder's path. With
--control only the project's folder differs.
"""

import os
from pathlib import Path

from harness.case import CONTROL, WORK, verdict
from harness.net import Net

net, modules = Net(), []
usual = Path(os.environ.get("CARGO_HOME", Path.home() / ".cargo"))
(WORK / "cargo").symlink_to(usual)
for who, home in (("author", usual), ("auditor", usual if CONTROL else WORK / "cargo")):
    os.environ["CARGO_HOME"], os.environ["CARGO_BUILD_JOBS"] = str(home), "4"
    project = WORK / who / "vault"
    net.json("contract", "new", project)
    net.json("contract", "build", project)
    modules.append((project / "vault.wasm").read_bytes())
verdict(modules[0] != modules[1], "one source gives two modules", "the modules are the same")
