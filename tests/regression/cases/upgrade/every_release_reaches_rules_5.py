"""A chain of each release is upgraded as docs/upgrading.md says, and then moves to rules 5. Every node is
killed after each step. One dividend runs through all of it, and a withdrawal waits behind that.

Both must pay exactly once, although both commands and a transfer are run again. A backup from before the move
and one from after it must restore together, and the audit must pass. --control makes no move.
"""

from pathlib import Path

from harness import case
from harness.addresses import crowd, sheet, someone
from harness.case import BINARY, CONTROL, say, verdict
from harness.changing import Changing
from harness.operating import lose_disks
from harness.runbook import restart
from harness.signing import COIN

MEMBERS = crowd(10_000)


def faults(release: Path) -> list[str]:
    net = Changing(2, 1, "200ms", binary=release, sets=["block_units=500", "max_live=10"])
    treasury, roofer, shop = net.treasury(sheet(MEMBERS))["treasury"], someone("roofer"), someone("shop")
    dividend = ("treasury", "dividend", treasury, 100, "--id", "q1")
    withdrawal = ("treasury", "withdraw", treasury, roofer, 7, "--id", "roof")
    transfer = ("transfer", shop, 5, "--id", "bread")
    if release != case.first_release():
        net.json(*transfer)
    calls = [net.begin("running", *dividend), net.begin("waiting", *withdrawal)]

    net.binary = BINARY
    for _ in range(2):
        net.kill(0, 1, 2)
        net.up()
    assert net.reach(net.height() + 2)
    net.json("backup", "--home", net.home(2), net.dir / "before")
    assert CONTROL or net.change("--rules", 5)
    net.kill(0, 1, 2)
    net.up()
    say("after the move the calls are", [net.status(it) for it in calls])
    ends = [net.ended(it)["status"] for it in calls]
    reruns = [net.attempt(*it).returncode for it in (dividend, withdrawal, transfer)]

    net.json("backup", "--home", net.home(0), net.dir / "after")
    lose_disks(net)
    for i in (0, 1):
        net.json("restore", "--home", net.home(i), net.dir / "before", net.dir / "after")
    made = restart(net, (0, 1))
    assert net.ready(0, 60) == "ready" and net.reach(made["height"] + 2)
    balances = [net.balance(it) for it in (MEMBERS[0][1], MEMBERS[-1][1], roofer, shop)]
    wrong = {
        f"the calls ended as {ends}": ends != ["succeeded"] * 2,
        f"the reruns ended with {reruns}": any(reruns),
        f"the balances are {balances}": balances != [10_000, 10_000, 7 * COIN, 5 * COIN],
        "the audit fails": "paid once"
        not in net.run("audit", "--genesis", net.genesis, "--committee", made["committee"]).stdout,
    }
    net.kill(0, 1)
    return [f"from {release.name}, {it}" for it in wrong if wrong[it]]


releases = (case.first_release(), case.second_release(), case.third_release(), case.fourth_release())
found = [it for release in releases for it in faults(release)]
verdict(found, "; ".join(found), "every release's chain reaches rules 5, and pays once")
