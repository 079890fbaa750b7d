"""Runs a script on a released binary, and keeps the chain that it makes. See docs/internals/old-data.md.

In tests/regression: MARROWGATE=RELEASE PYTHONPATH=. python recording/chain.py FOLDER SCRIPT [OPTION...]
"""

import gc
import json
import runpy
import sys
from pathlib import Path

from harness.loopback import OPENER
from harness.net import Net


def keep(net: Net, stem: Path) -> None:
    """Writes the genesis, and every final block with its receipts."""
    i = next(i for i in net.nodes if net.alive(i))
    stem.parent.mkdir(parents=True, exist_ok=True)
    stem.with_suffix(".json").write_text(json.dumps(net.get("/v1/genesis", i)["genesis"]) + "\n")
    with open(stem.with_suffix(".packed"), "xb") as file:
        for height in range(1, net.height(i) + 1):
            file.write(OPENER.open(f"{net.api(i)}/v1/blocks/{height}/packed").read())


folder, script, sys.argv = Path(sys.argv[1]), Path(sys.argv[2]), sys.argv[2:]
try:
    runpy.run_path(str(script))
except SystemExit as end:
    if end.code not in (0, 1):
        raise
    # The exception still holds the script's variables.
    (net,) = (it for it in gc.get_objects() if isinstance(it, Net))
    keep(net, folder / script.stem.replace("_", "-"))
