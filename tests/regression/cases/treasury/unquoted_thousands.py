"""A sheet whose shares are all unquoted thousands, beside an empty last column, is misread: 1,200 is 1 share.

An unquoted 1,200 is promised to be refused. Here `treasury create` loads it without a question, and a
dividend pays 1,200 shares as much as 1,999. With --control one member has under 1,000 shares, and the sheet
is refused.
"""

import json

from harness.addresses import someone
from harness.case import CONTROL, WORK, say, verdict
from harness.counts import totals
from harness.net import Net

net, file = Net(), WORK / "members.csv"
shares = {"ann": "1,200", "bob": "1,999", "cat": "950" if CONTROL else "2,000"}
file.write_text(
    "member,address,shares,notes\n" + "".join(f"{id},{someone(id)},{it}\n" for id, it in shares.items())
)
made = net.attempt("--json", "treasury", "create", file, *totals(3, 4149 if CONTROL else 5199))
say("create: exit", made.returncode, made.stderr.strip()[:300])
if made.returncode == 0:
    treasury = json.loads(made.stdout)["treasury"]
    net.json("transfer", treasury, 5199)
    net.json("treasury", "dividend", treasury, 5199, "--id", "Q1")
    net.run("treasury", "export", treasury, "--id", "Q1")
verdict(
    made.returncode == 0,
    f"1,200 was read as 1 share: Ann is owed 1,200 coins, and got {net.balance(someone('ann')) / 1e6}",
    "the sheet was refused",
)
