"""A cooperative's chain, of the release that the argument numbers, is upgraded as docs/upgrading.md says.

Four producers and a follower hold all the open business that their release has, and take transfers
as they move. They are killed while they convert their homes, after each step, and as each move is decided.
Every old block and receipt must stay, and each piece of business must end as it would have. Last, every disk
is lost, and the old release's backup must give a chain that finishes the dividend.
"""

import os
import re
import shutil
import sys
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from harness.addresses import crowd, sheet, someone
from harness.case import BINARY, WORK, say, until, verdict, wait_for
from harness.changing import Changing
from harness.coop import file
from harness.counts import totals
from harness.load import Load
from harness.net import ballot
from harness.operating import lose_disks
from harness.runbook import restart
from harness.signing import COIN
from harness.statements import confirmed

RELEASE, CROWD, PRODUCERS, NODES = int(sys.argv[1]), crowd(7_900), range(4), range(5)
PAYER = ("--payer", "Valley Co-op", "--iban", "DE89370400440532013000")
DETAILS = "member,name,iban\n1001,Ada Obi,NL91ABNA0417164300\n"
old = Path(os.environ[f"MARROWGATE_FORMAT_{RELEASE}"])
net = Changing(4, 1, "500ms", binary=old, sets=["block_units=500", "max_live=10"], start=False)
if RELEASE > 1:
    net.set(4, "archive", "true")
net.up()
wrong: dict[str, object] = {}


def kill_and_start(nodes: Iterable[int] = NODES) -> None:
    nodes = list(nodes)
    net.kill(*nodes)
    for i in nodes:
        net.start(i)
    if not all(net.ready(i, 90) == "ready" for i in nodes):
        verdict(True, f"a kill has left the nodes {net.states()}{net.log(nodes[0], 5)}")


def cut_first_starts(i: int) -> None:
    """Kills the node whenever the names of its files change, eight times over."""
    for _ in range(8):
        names = net.files(i, "*")
        net.start(i)
        until(lambda: net.files(i, "*") != names or net.height(i) >= 0, 20, 0.001)  # noqa: B023
        if not net.alive(i):
            verdict(True, f"node {i} does not start after a kill{net.log(i, 5)}")
        net.kill(i)


def move(rules: int) -> None:
    first, *others = (net.home(i) / "key.json" for i in range(3))
    proposal = net.json("chain", "propose", "--rules", rules, key=first)["proposal"]
    kill_and_start()
    net.json("chain", "approve", proposal, key=others[0])
    net.json("chain", "approve", proposal, "--wait", "none", key=others[1])
    wait_for(lambda: "a change of the chain is final" in net.whole_log(0), 60, "the decision")
    kill_and_start()
    wait_for(lambda: all(net.chain(i).get("rules") == rules for i in NODES), 60, "the move")
    kill_and_start()
    say("on rules", rules, "the open calls are", [net.status(it) for it in calls])


def record(i: int) -> dict[object, Any]:
    """What the old blocks hold, and what became of each of their transactions that has ended."""
    found: dict[object, Any] = {}
    for height in range(1, top + 1):
        block = net.block(height, i)[1]
        found[height] = (block.get("hash"), block.get("state_root"))
        for id in block.get("transactions", []):
            receipt = net.get(f"/v1/transactions/{id}", i)
            if id not in calls:
                found[id] = [receipt.get(it) for it in ("status", "ended_height", "fee", "units", "output")]
    return found


def coop(verb: str, *more: object, **options: Any) -> Any:
    return net.json("treasury", *verb.split(), small, *more, **options)


def export(id: str, name: str) -> list[tuple[str, ...]]:
    words = ("treasury", "bank", "export", small, file("details.csv", DETAILS), "--id", id, *PAYER)
    net.run(*confirmed(net, *words, "--out", WORK / name, "--key", ann))
    text = (WORK / name).read_text() if (WORK / name).exists() else ""
    return re.findall(r"(?s)<EndToEndId>(.*?)<.*?<InstdAmt[^>]*>(.*?)<.*?<IBAN>(.*?)<", text)


def dividend_is_exact() -> bool:
    rows = net.attempt("treasury", "export", club, "--id", "year").stdout.splitlines()[1:]
    paid = {net.balance(it[1]) for it in CROWD}
    return len(rows) == len(CROWD) + 2 and paid == {10_000} and net.balance(club) == 913 * COIN


# The old release's business.
(big, bigs), (little, littles), roofer, plumber = (
    net.user(),
    net.user(),
    someone("roofer"),
    someone("plumber"),
)
club = net.treasury(sheet([("big", bigs, 90), ("little", littles, 10), *CROWD]))["treasury"]
people = [(str(1001 + it), someone(f"member {it}"), 10) for it in range(3)]
ids = file("ids.csv", "member,shares\n" + "".join(f"{it[0]},10\n" for it in people))
small = (net.treasury(ids, *totals(3, 30)) if RELEASE >= 4 else net.treasury(sheet(people)))["treasury"]
coop("dividend", 300, "--id", "past")
if RELEASE >= 4:
    accounts, ada = [coop("statement", it[0])["address"] for it in people], WORK / "ada.json"
    coop("sponsor", 100)
    link, void, open_link = (
        coop("invite", it[0], "--url", "https://pay.coop.example")["links"][0]["link"] for it in people
    )
    coop("void", 1002)
    for name in "ada", "thief", "cat":
        net.json("key", "new", WORK / f"{name}.json")
    net.json("claim", link, key=ada)
    refunds = file("list.csv", "member,amount\n1001,30\n1002,20\n")
    pay_list = ("pay", refunds, "--id", "refunds", "--rows", 2, "--total", 50)
    coop(*pay_list)
    coop("bank offer", "--currency", "EUR")
    coop("cash-out", 20, "--id", "first", "--account", accounts[0], key=ada)
else:
    accounts = [it[1] for it in people]
(ann, _), (bob, _) = net.board(small, 2, 2)
if RELEASE >= 4:
    may = export("may", "may.xml")
    assert len(may) == 1
    coop("cash-out", 30, "--id", "second", "--account", accounts[0], key=ada)
roof = ("withdraw", roofer, 7, "--id", "roof")
net.attempt("treasury", roof[0], small, *roof[1:], key=ann)
pending = re.findall(r"\b[0-9a-f]{64}\b", net.attempt("--json", "treasury", "proposals", small).stdout)[0]
for id in "first", "agm":
    net.json(*ballot(club, "open", id, "Agreed?"))
net.json(*ballot(club, "vote", "agm", "no"), key=little)
net.json(*ballot(club, "close", "first"))
vote = ballot(club, "vote", "agm", "yes")
if RELEASE <= 2:
    net.json(*vote, key=big)
if RELEASE == 1:
    net.json(*ballot(club, "close", "agm"))
dividend = ("treasury", "dividend", club, 80, "--id", "year")
pipes = ("treasury", "withdraw", club, plumber, 7, "--id", "pipes")
load = Load(net, 10) if RELEASE >= 5 else None
calls = [net.begin("running", *dividend), net.begin("waiting", *pipes)]
if RELEASE > 2:
    calls += [net.begin("running", *ballot(club, "tally", "first")), net.begin("waiting", *vote, key=big)]
assert net.reach(net.height() + 3, 4)
if RELEASE > 1:
    net.json("backup", "--home", net.home(4), backup := WORK / "backup", api=net.api(4))
top, held = net.height(4), [net.balance(it) for it in (small, *accounts)]
before = record(4)
say(
    f"{top} blocks hold {len(before) - top} receipts, and the open calls are",
    [net.status(it) for it in calls],
)

# The upgrade.
net.binary = BINARY
if RELEASE >= 5:
    for i in NODES:
        net.kill(i)
        cut_first_starts(i)
        net.start(i)
        assert net.whole(i, 90), net.log(i, 5)
else:
    net.kill(*NODES)
    if RELEASE == 1:
        shutil.copytree(net.home(4), backup := WORK / "backup")
    for i in NODES:
        cut_first_starts(i)
    net.up()
kill_and_start()
assert net.reach(net.height() + 2)
load = load or Load(net, 10)
say("after the upgrade the open calls are", [net.status(it) for it in calls])
for rules in range(net.chain()["rules"] + 1, 8):
    move(rules)
load.end()

# What has become of it.
for i in 0, 4:
    after = record(i)
    changed = [(before[it], after.get(it)) for it in before if before[it] != after.get(it)]
    wrong[f"node {i} has changed {len(changed)} blocks or receipts, such as {changed[:2]}"] = changed
balances = [net.balance(it) for it in (small, *accounts)]
wrong[f"the balances {held} have become {balances}"] = held != balances
wrong["an open call has failed"] = {net.ended(it, 300)["status"] for it in calls} != {"succeeded"}
wrong["a paid command cannot be repeated"] = any(net.run(*it).returncode for it in (dividend, pipes))
wrong["the dividend or the withdrawal behind it is wrong"] = not dividend_is_exact()
if RELEASE > 1:
    net.json(*ballot(club, "close", "agm"))
wrong["the ballot has the wrong result"] = net.json(*ballot(club, "tally", "agm"))["chosen"] != ["yes"]
if RELEASE >= 4:
    net.run("treasury", "approve", small, pending, key=bob)
    wrong["the pending payment has lapsed"] = net.balance(roofer) != 7 * COIN
for words in roof, ("dividend", 300, "--id", "past"), *([pay_list] if RELEASE >= 4 else []):
    for officer in ann, bob:
        net.run("treasury", words[0], small, *words[1:], key=officer)
wrong["the pending payment was not paid once"] = net.balance(roofer) != 7 * COIN
wrong["an old payment was paid again"] = held[1:] != [net.balance(it) for it in accounts]
if RELEASE >= 4:
    wrong["a void link works"] = net.run("claim", void, key=WORK / "thief.json").returncode == 0
    wrong["the open link does not work"] = net.run("claim", open_link, key=WORK / "cat.json").returncode
    wrong["the exported run has changed"] = export("may", "again.xml") != may
    wrong["the open cash-out is not in the next run"] = [it[1] for it in export("june", "june.xml")] != ["30"]
books = net.attempt("treasury", "books", small, api=net.api(4))
wrong[f"the books fail: {books.stderr}"] = books.returncode
audit = net.run("audit", "--genesis", net.genesis, "--books", file("books.csv", books.stdout))
wrong["the audit fails"] = audit.returncode

# The old backup.
lose_disks(net)
partial = ["--partial"] * (RELEASE < 4)
verified = net.run("backup", "verify", backup, "--genesis", net.genesis, *partial)
wrong["the old backup is not sound"] = verified.returncode
for i in PRODUCERS:
    net.restore(i, *partial, backup)
made = restart(net, PRODUCERS)
assert net.ready(0, 90) == "ready" and net.reach(made["height"] + 2)
wrong["the old backup does not finish the dividend"] = not (
    net.ended(calls[1], 300)["status"] == "succeeded" and dividend_is_exact()
)
faults = [it for it in wrong if wrong[it]]
verdict(faults, "; ".join(faults), "the chain is on rules 7, and all its business kept its meaning")
