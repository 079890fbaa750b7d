"""An import that is under way at the upgrade splits members from their past, though it is then finished with
the same sheet.

The import corrects every id (007 becomes 7) at the same addresses. The network is stopped for the upgrade
once 0.1.0 has taken the old ids out. A member's statement and vote stay with them through a changed id, but
these members' statements then show neither their dividend nor the ballot. With --control the import ends
before the upgrade.
"""

import subprocess
from typing import Any

from harness.addresses import sheet, someone
from harness.case import CONTROL, first_release, say, spawn, verdict, wait_for
from harness.net import Net, ballot

net = Net(block_time="1s", binary=first_release())
key, address = net.user()
rows = [("7", address, 90), *((f"1{i}", someone(str(i)), 1) for i in range(300))]
made = net.treasury(sheet([("00" + id, at, shares) for id, at, shares in rows]))
treasury, file = made["treasury"], sheet(rows)
net.json("treasury", "dividend", treasury, 390, "--id", "Q1")
net.json(*ballot(treasury, "open", "agm", "Agreed?"))
loader = spawn(
    *net.command("treasury", "import", treasury, file), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
)


def summary() -> Any:
    return net.json("contract", "view", made["register"], "summary")["result"]


if CONTROL:
    loader.wait(60)
else:
    wait_for(lambda: int(summary()["members"]) < len(rows))
    loader.kill()
    say("interrupted at", summary())
net.upgrade()
net.json("treasury", "import", treasury, file, "--yes")
has_dividend = "Q1" in net.run("treasury", "statement", treasury, key=key).stdout
votes = net.run(*ballot(treasury, "vote", "agm", "yes"), key=key).returncode == 0
verdict(
    not (has_dividend and votes),
    f"the member's statement has their dividend: {has_dividend}; they can vote: {votes}",
    "the member keeps their past",
)
