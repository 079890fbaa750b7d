"""What a cooperative has begun under 0.5.0 means the same after the move to rules 6.

Under 0.5.0 it pays a list, exports a bank run, takes two more cash-outs and invites a member twice. One of
two officers approves a dividend and a withdrawal, and the shares then change. A vote waits behind a tally
while the chain moves. Each is then finished or repeated with this release's commands. With --control the
chain stays on rules 5, and the commands of 0.5.0 do that.
"""

import re
from pathlib import Path

from harness.addresses import crowd, sheet, someone
from harness.case import CONTROL, WORK, fifth_release, verdict
from harness.coop import Coop, file
from harness.net import Net, ballot
from harness.operating import change

PAYER = ("--payer", "Valley Co-op", "--iban", "DE89370400440532013000")
DETAILS = "member,name,iban\n1001,Ada Obi,NL91ABNA0417164300\n1002,Ben Roy,FR1420041010050500013M02606\n"
net = Net(binary=fifth_release(), block_time="300ms", sets=["block_units=500", "max_live=10"])
coop, roofer, details = Coop(3, net), someone("roofer"), file("details.csv", DETAILS)
(ada, adas), (ben, bens), cats = coop.join(1001), coop.join(1002), coop.account(1003)
wrong: dict[str, bool] = {}


def coins() -> list[int]:
    """Ada's, Ben's, Cat's and the roofer's. The sponsor pays their fees."""
    return [round(coop.coins(it)) for it in (adas, bens, cats, roofer)]


def payments(run: Path) -> list[tuple[str, ...]]:
    return re.findall(r"(?s)<EndToEndId>(.*?)<.*?<InstdAmt[^>]*>(.*?)<.*?<IBAN>(.*?)<", run.read_text())


def export(id: str, name: str) -> list[tuple[str, ...]]:
    coop.export(details, "--id", id, "--out", WORK / name, *PAYER)
    return payments(WORK / name) if (WORK / name).exists() else []


def by_the_board(verb: str, *more: object) -> None:
    for officer in ann, bob:
        coop.run(verb, *more, key=officer)


refunds = file("list.csv", "member,amount\n1001,300\n1002,200\n")
pay_list = ("pay", refunds, "--id", "refunds", "--rows", 2, "--total", 500)
coop.do(*pay_list)
listed = coop.table("export", "--id", "refunds")
coop.do("bank offer", "--currency", "EUR")
coop.do("cash-out", 20, "--id", "first", "--account", adas, key=ada)
may = export("may", "may.xml")
assert len(may) == 1 and len(listed) == 2
coop.do("cash-out", 30, "--id", "second", "--account", adas, key=ada)
coop.do("cash-out", 40, "--id", "first", "--account", bens, key=ben)
_, adas_open, bens_open = (it["reference"] for it in coop.table("bank list"))
void, link = (coop.invite(1003)["links"][0]["link"] for _ in range(2))

(ann, _), (bob, _) = net.board(coop.at, 2, 2)
dividend, withdrawal = ("dividend", 3000, "--id", "year"), ("withdraw", roofer, 7, "--id", "roof")
proposals = [coop.do(*it, key=ann)["proposal"] for it in (dividend, withdrawal)]
for officer in ann, bob:
    coop.do("move-shares", 1003, 1001, 5, "--id", "sale", key=officer)

(big, at), (small, other) = net.user(), net.user()
club = net.treasury(sheet([("big", at, 90), ("small", other, 10), *crowd(6_000)]))["treasury"]
for id in ("first", "agm"):
    net.json(*ballot(club, "open", id, "Agreed?"))
net.json(*ballot(club, "vote", "agm", "no"), key=small)
net.json(*ballot(club, "close", "first"))
net.begin("running", *ballot(club, "tally", "first"))
vote = net.begin("waiting", *ballot(club, "vote", "agm", "yes"), key=big)
assert coins() == [250, 160, 0, 0]

if not CONTROL:
    net.upgrade()
    change(net, [0], "--rules", 6)
    assert net.get("/v1/chain")["rules"] == 6 and net.status(vote) == "waiting"

wrong["the waiting vote failed"] = net.ended(vote)["status"] != "succeeded"
net.json(*ballot(club, "close", "agm"))
wrong["the ballot has the wrong result"] = net.json(*ballot(club, "tally", "agm"))["chosen"] != ["yes"]

by_the_board(*pay_list)
wrong["the list was paid again"] = coins() != [250, 160, 0, 0]
wrong["the list's rows changed"] = coop.table("export", "--id", "refunds") != listed

for proposal in proposals:
    coop.run("approve", proposal, key=bob)
wrong["a pending payment was not paid by its record date"] = coins() != [1250, 1160, 1000, 7]
by_the_board(*dividend)
by_the_board(*withdrawal)
wrong["a pending payment was paid twice"] = coins() != [1250, 1160, 1000, 7]

(thief, _), (cat, _) = coop.new_key("thief.json"), coop.new_key("cat.json")
wrong["a void link works"] = net.run("claim", void, key=thief).returncode == 0
net.run("claim", link, key=cat)
net.run("transfer", roofer, 100, "--account", cats, key=cat)
wrong["the open invitation gave no account"] = coins()[2:] != [900, 107]

coop.run("cash-out", 30, "--id", "second", "--account", adas, key=ada)
coop.run("cash-out", "--cancel", bens_open, key=ann)
wrong["an open cash-out was repeated, or not refunded"] = coins()[:2] != [1250, 1200]
net.key = ann
wrong["the exported run changed"] = export("may", "may-again.xml") != may
wrong["the next run is wrong"] = export("june", "june.xml") != [(adas_open, "30", may[0][2])]
for id in ("returns", "returns-again"):
    by_the_board("bank return", may[0][0], "--id", id)
wrong["the exported payment was not credited once"] = coins()[:2] != [1270, 1200]
wrong["the audit fails"] = net.run("audit", "--genesis", net.dir / "genesis.json").returncode != 0
faults = [it for it in wrong if wrong[it]]
verdict(faults, f"something lost its meaning: {faults}", "each kept its meaning")
