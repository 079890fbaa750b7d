"""Each row has an unquoted comma in its name and lacks its last cell, so the years load as the shares.

No rule can fault this file, and only its control totals show the slip. Here `create` runs on a terminal, and
the treasurer would answer 2 members and 60 shares if asked. `import --yes` is given those totals as options.
With --control the names are in quotes, and both commands must load the sheet.
"""

import json
import os
import pty
import subprocess

from harness.addresses import sheet, someone
from harness.case import CONTROL, WORK, say, verdict
from harness.net import Net

net, file, quote = Net(), WORK / "members.csv", '"' * CONTROL
rows = [("ann", "Lee, Ann", 2019, 50), ("bob", "Cox, Bob", 2021, 10)]
lines = [f"{id},{someone(id)},{quote}{name}{quote},{year},{shares}\n" for id, name, year, shares in rows]
file.write_text("member,address,name,joined,shares,notes\n" + "".join(lines))

keyboard, terminal = pty.openpty()
os.write(keyboard, b"2\n60\n")
command = net.command("--json", "treasury", "create", file, as_typed=True)
made = subprocess.run(command, stdin=terminal, stderr=terminal, stdout=subprocess.PIPE, timeout=60)
say("the terminal shows", os.read(keyboard, 10_000).decode())
created = json.loads(made.stdout or "{}").get("total_shares")

treasury = net.treasury(sheet([("ann", someone("ann"), 1)]))["treasury"]
net.run("treasury", "import", treasury, file, "--yes", "--members", 2, "--total-shares", 60)
imported = net.json("treasury", "show", treasury)["total_shares"]
verdict(
    (created, imported) != (("60", "60") if CONTROL else (None, "1")),
    f"60 shares were created as {created}, and imported as {imported}",
    "the totals were checked",
)
