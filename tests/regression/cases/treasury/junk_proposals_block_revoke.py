"""One officer's proposals stop every other officer from listing, approving or revoking anything.

The register's view `proposals` returns 100 to a page, whatever their size, and dies at the contract's 2 MiB
of memory when they are large amendments. `treasury proposals`, `approve` and `revoke` read all three
contracts' proposals first, so all fail. Here officer A cannot take back their approval of a withdrawal, and
officer B, who sent the 100 amendments for about 0.15 coins, then completes it. "None blocks another" does not
hold. --control sends 10 amendments.
"""

import json
from concurrent.futures import ThreadPoolExecutor

from harness.addresses import sheet, someone
from harness.case import CONTROL, say, verdict
from harness.net import Net

net, shop = Net(block_time="100ms"), someone("shop")
made = net.treasury(sheet([("a", someone("a"), 1)]))
treasury = made["treasury"]
a, b = (key for key, _ in net.board(treasury, 3, 2)[:2])
withdraw = ("treasury", "withdraw", treasury, shop, 900, "--id", "w1")
proposal = net.json(*withdraw, key=a)["proposal"]


def amend(i: int) -> None:
    net.json(
        "contract",
        "call",
        made["register"],
        "propose_on",
        json.dumps(
            {
                "action": {"Amend": [{"Remove": {"id": f"{i:0130}"}}] * 32},
                "basis": net.basis(made["register"])["result"],
            }
        ),
        key=b,
    )


with ThreadPoolExecutor(4) as pool:
    list(pool.map(amend, range(10 if CONTROL else 100)))
listing = net.attempt("treasury", "proposals", treasury)
say("proposals: exit", listing.returncode, listing.stderr[-300:])
revoked = net.run("treasury", "revoke", treasury, proposal, key=a).returncode == 0
say(
    "B runs the withdrawal:",
    net.json(*withdraw, key=b)["decision"],
    "and the shop has",
    net.balance(shop) / 1e6,
)
is_listed = listing.returncode == 0
verdict(not (is_listed and revoked), f"proposals can be listed: {is_listed}; A could revoke: {revoked}")
