"""What a cooperative has begun under 0.6.0 means the same after the move to rules 7.

Under 0.6.0 it pays a dividend by bank, exports a run, takes two more cash-outs, and has a secret ballot with
two votes. One of two officers approves a dividend and a withdrawal, and the shares then change. This release
adds a secret vote and a cash-out on rules 6. A club's payout runs, and a vote waits behind its tally, while
the chain moves. Each is then finished or repeated. With --control the chain stays on rules 6.
"""

import re
from pathlib import Path

from harness.addresses import crowd, sheet, someone
from harness.banks import Bank
from harness.case import CONTROL, WORK, sixth_release, verdict
from harness.coop import COIN, Coop, file
from harness.net import Net, ballot
from harness.operating import change

ADA, BEN = "1001,Ada Obi,NL91ABNA0417164300\n", "1002,Ben Roy,FR1420041010050500013M02606\n"
net = Net(binary=sixth_release(), block_time="100ms", sets=["block_units=500", "max_live=10"])
coop, roofer, details = Coop(4, net), someone("roofer"), file("details.csv", f"{Bank.headings}\n{ADA}{BEN}")
(ada, adas), (ben, bens), (cat, cats), (dan, _) = (coop.join(it) for it in range(1001, 1005))
wrong: dict[str, bool] = {}


def coins() -> list[int]:
    """Ada's, Ben's, Cat's and the roofer's. The sponsor pays their fees."""
    return [round(coop.coins(it)) for it in (adas, bens, cats, roofer)]


def payments(run: Path) -> list[tuple[str, ...]]:
    return re.findall(r"(?s)<EndToEndId>(.*?)<.*?<InstdAmt[^>]*>(.*?)<.*?<IBAN>(.*?)<", run.read_text())


def export(id: str, name: str) -> list[tuple[str, ...]]:
    coop.export(details, "--id", id, "--out", WORK / name, *Bank.payer)
    return payments(WORK / name) if (WORK / name).exists() else []


def bank_files(folder: str) -> dict[str, bytes]:
    coop.run("bank files", "--id", "spring", "--out", WORK / folder)
    return {it.name: it.read_bytes() for it in (WORK / folder).glob("*.xml")}


def by_the_board(verb: str, *more: object) -> None:
    for officer in ann, bob:
        coop.run(verb, *more, key=officer)


def vote(choice: str, key: Path, account: str) -> None:
    net.run(*ballot(coop.at, "vote", "mill", choice, "--account", account), key=key)


banked = file("banked.csv", f"{Bank.headings}\n1003,Cat Lee,BE68539007547034\n")
coop.do("dividend", 1200, "--id", "spring", "--bank", banked, "--bank-rows", 1, *Bank.payer, "--new", 1)
sealed, rows = bank_files("files"), coop.table("export", "--id", "spring")
coop.do("bank offer", "--currency", "EUR")
coop.do("cash-out", 20, "--id", "first", "--account", adas, key=ada)
may = export("may", "may.xml")
assert len(may) == 1 and len(sealed) == 1 and len(rows) == 4
coop.do("cash-out", 30, "--id", "second", "--account", adas, key=ada)
coop.do("cash-out", 40, "--id", "first", "--account", bens, key=ben)
_, adas_open, bens_open = (it["reference"] for it in coop.table("bank list"))

trustees = [net.user() for _ in range(2)]
coop.do("trustees appoint", "--id", "agm", *(it[1] for it in trustees))
for key, _ in trustees * 3:
    net.json("trustee", "join", coop.at, "--id", "agm", key=key)
net.json(*ballot(coop.at, "open", "mill", "Sell the mill?", "--secret", "agm"))
vote("yes", ada, adas)
vote("no", ben, bens)

(ann, _), (bob, _) = net.board(coop.at, 2, 2)
dividend, withdrawal = ("dividend", 4000, "--id", "year"), ("withdraw", roofer, 7, "--id", "roof")
proposals = [coop.do(*it, key=ann)["proposal"] for it in (dividend, withdrawal)]
for officer in ann, bob:
    coop.do("move-shares", 1003, 1001, 5, "--id", "sale", key=officer)

(big, at), (small, other) = net.user(), net.user()
club = net.treasury(sheet([("big", at, 90), ("small", other, 10), *crowd(8_000)]))["treasury"]
for id in ("first", "agm"):
    net.json(*ballot(club, "open", id, "Agreed?"))
net.json(*ballot(club, "vote", "agm", "no"), key=small)
net.json(*ballot(club, "close", "first"))
shares, before = net.json("treasury", "show", club)["total_shares"], net.balance(other)
assert coins() == [250, 260, 0, 0]

running = net.begin("running", "treasury", "dividend", club, 810, "--id", "all")
net.begin("running", *ballot(club, "tally", "first"))
waiting = net.begin("waiting", *ballot(club, "vote", "agm", "yes"), key=big)
net.upgrade()
vote("yes", cat, cats)
coop.run("cash-out", 10, "--id", "second", "--account", bens, key=ben)
if not CONTROL:
    change(net, [0], "--rules", 7)
    assert net.get("/v1/chain")["rules"] == 7
    assert [net.status(running), net.status(waiting)] == ["running", "waiting"]
wrong["the treasury is on hold"] = "hold" in coop.do("show")

vote("yes", dan, coop.account(1004))
for officer in ann, bob:
    net.run(*ballot(coop.at, "close", "mill"), key=officer)
net.run(*ballot(coop.at, "tally", "mill"), key=ann)
for key, _ in trustees:
    net.run("trustee", "decrypt", coop.at, "--id", "mill", key=key)
shown = net.run(*ballot(coop.at, "show", "mill")).stdout
wrong["the secret ballot has the wrong result"] = not ("yes: 3 votes" in shown and "no: 1 vote" in shown)

net.key = ann
wrong["the sealed record gives other files"] = bank_files("files-again") != sealed
wrong["the banked dividend's rows changed"] = coop.table("export", "--id", "spring") != rows
for proposal in proposals:
    coop.run("approve", proposal, key=bob)
wrong["a pending payment was not paid by its record date"] = coins() != [1250, 1250, 1000, 7]
by_the_board(*dividend)
by_the_board(*withdrawal)
wrong["a pending payment was paid twice"] = coins() != [1250, 1250, 1000, 7]

coop.run("cash-out", 30, "--id", "second", "--account", adas, key=ada)
coop.run("cash-out", "--cancel", bens_open, "--account", bens, key=ben)
wrong["an open cash-out was repeated, or not refunded"] = coins()[:2] != [1250, 1290]
wrong["the exported run changed"] = export("may", "may-again.xml") != may
june = export("june", "june.xml")
wrong["the next run is wrong"] = [it[1] for it in june] != ["30", "10"] or june[0][0] != adas_open
for id in ("returns", "returns-again"):
    by_the_board("bank return", may[0][0], "--id", id)
wrong["the exported payment was not credited once"] = coins()[:2] != [1270, 1290]

net.key = net.dir / "key.json"
wrong["the running payout failed"] = net.ended(running)["status"] != "succeeded"
wrong["the waiting vote failed"] = net.ended(waiting)["status"] != "succeeded"
net.run("treasury", "dividend", club, 810, "--id", "all")
wrong["the running payout did not pay once"] = net.balance(other) - before != 810 * COIN * 10 // int(shares)
net.json(*ballot(club, "close", "agm"))
wrong["the ballot has the wrong result"] = net.json(*ballot(club, "tally", "agm"))["chosen"] != ["yes"]
wrong["the audit fails"] = net.run("audit", "--genesis", net.dir / "genesis.json").returncode != 0
faults = [it for it in wrong if wrong[it]]
verdict(faults, f"something lost its meaning: {faults}", "each kept its meaning")
