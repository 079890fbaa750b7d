"""On rules 5 a registrar still changes whom a dividend pays after the board has read its rows.

The clerk proposes a dividend, and both officers read its rows. The registrar cancels a long call of their
own, which lapses the proposal, and admits a friend. Ann approves by running the same command, is given the
same id, and is told nothing. The friend is removed, and Bob approves the id. With --moved the clerk
proposed under rules 4, and the registrar can then propose it again unaided. With --control the registrar
cancels nothing.
"""

import sys

from harness.addresses import someone
from harness.case import BINARY, CONTROL, fourth_release, say, verdict, wait_for
from harness.coop import Coop, file

MEMBERS = 1000
is_moved, friend = "--moved" in sys.argv, someone("friend")
coop = Coop(
    members=MEMBERS, sets=["block_units=250", "max_live=10"], binary=fourth_release() if is_moved else BINARY
)
net = coop.net
(clerk, clerk_at), (registrar, registrar_at) = net.officer(), net.officer()
coop.do("appoint", clerk_at, "--clerk")
coop.do("appoint", registrar_at, "--registrar", "--changes-a-day", 100, "--shares-a-day", 5000)
(ann, _), (bob, _) = net.board(coop.at, 3, 2)[:2]
dividend = ("dividend", 9000, "--id", "dividend-2026")
proposal = coop.do(*dividend, key=clerk)["proposal"]
if is_moved:
    net.upgrade()
    net.json("chain", "propose", "--rules", 5, key=net.home(0) / "key.json")
    wait_for(lambda: net.get("/v1/chain").get("rules") == 5)
    assert net.reach(net.height() + 2)
for officer in ann, bob:
    rows = coop.do("approve", proposal, "--dry-run", key=officer)["rows"]
    say("an officer reads", len(rows), "rows of", proposal)


def enter(shares: object) -> None:
    sheet = file("today.csv", f"member,address,shares\n9001,{friend},{shares}\n")
    coop.do("import", sheet, "--changes", "--yes", key=registrar)


if not CONTROL:
    lines = "".join(f"{1001 + it},0.01\n" for it in range(MEMBERS))
    listing = (file("list.csv", "member,amount\n" + lines), "--rows", MEMBERS, "--total", MEMBERS // 100)
    coop.do("revoke", coop.do("pay", *listing, "--id", "list", key=registrar)["proposal"], key=registrar)
    discarding = net.begin("running", *coop.words("discard", "--id", "list"), key=registrar)
    net.json("cancel", discarding, key=registrar)
enter(250)
coop.run(*dividend, key=registrar if is_moved else ann)
enter("remove")
for officer in (ann, bob) if is_moved else (bob,):
    coop.run("approve", proposal, key=officer)
say("the friend has", coop.coins(friend), "coins, and each member", coop.coins(coop.account(1001)))
verdict(coop.coins(friend) > 0, "the approved id paid rows that nobody had read", "the friend was not paid")
