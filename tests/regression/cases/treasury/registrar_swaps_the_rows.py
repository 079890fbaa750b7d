"""A registrar changes whom a dividend pays after the board has read its rows, under the same proposal id.

The clerk proposes a dividend, and both officers read its rows. The registrar then admits a friend, revokes
the proposal, proposes it again and removes the friend. The id is the same, since it does not cover the record
date. The officers approve that id and are told nothing, and the friend is paid. With --control the registrar
revokes nothing.
"""

from harness.addresses import someone
from harness.case import CONTROL, say, verdict
from harness.coop import Coop, file

coop = Coop(members=500)
net, friend = coop.net, someone("friend")
(clerk, clerk_at), (registrar, registrar_at) = net.officer(), net.officer()
coop.do("appoint", clerk_at, "--clerk")
coop.do("appoint", registrar_at, "--registrar", "--changes-a-day", 100, "--shares-a-day", 5000)
(ann, _), (bob, _) = net.board(coop.at, 3, 2)[:2]
dividend = ("dividend", 9000, "--id", "dividend-2026")
proposal = coop.do(*dividend, key=clerk)["proposal"]
for officer in ann, bob:
    rows = coop.do("approve", proposal, "--dry-run", key=officer)["rows"]
    say("an officer reads", len(rows), "rows, each of", {it["amount"] for it in rows})


def enter(shares: object) -> None:
    sheet = file("today.csv", f"member,address,shares\n9001,{friend},{shares}\n")
    coop.do("import", sheet, "--changes", "--yes", key=registrar)


enter(2500)
if not CONTROL:
    coop.run("revoke", proposal, key=registrar)
coop.run(*dividend, key=registrar)
enter("remove")
for officer in ann, bob:
    coop.run("approve", proposal, key=officer)
say("the friend has", coop.coins(friend), "coins, and each member", coop.coins(coop.account(1001)))
verdict(
    coop.coins(friend) > 0, "the approved id paid rows that the board never read", "the friend was not paid"
)
