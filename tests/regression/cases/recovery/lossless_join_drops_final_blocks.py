"""A restart that says "losses: none" takes a final payment off every node, if the producers ran after their
cards.

Four sound producers make the lossless restart that docs/upgrading.md recommends. Each operator writes a card,
and the node is started again while the cards are collected, by the operator or by a supervisor. A payment
becomes final. `assemble` says that nothing is lost, and `join` then moves the final blocks aside on every
node, unasked, and tells the operator to start it. No block is made. For "has started too early", the runbook
says to make new cards and assemble again. That demands --may-lose-blocks, and advises restoring the newest
backups. `restore` passes over the payment in the continuous backup, and says that the home is as new as every
backup.

The promises are that a lossless restart undoes no confirmed block (docs/reference/changes.md), and that a
restart says beforehand whether it may lose blocks. The cause is `Join::plan` in replica/src/restart/join.rs.
A confirmed block after the base proves that a lossless restart is void, but it is discarded as after any
other. With --control the producers stay stopped until they have joined.
"""

import json

from harness.addresses import someone
from harness.case import CONTROL, WORK, say, until, verdict
from harness.changing import Changing
from harness.operating import await_backup
from harness.runbook import assemble, card, join, try_assemble

net, producers, ann, place = Changing(4, 0, "200ms", start=False), range(4), someone("ann"), WORK / "backup"
place.mkdir()
net.back_up_to(0, place)
net.up()


def start() -> bool:
    """Says whether blocks become final."""
    for i in producers:
        net.start(i)
    return all(net.whole(i, 20) for i in producers) and net.reach(net.height() + 3, seconds=20)


def pay() -> None:
    height = net.json("transfer", ann, 5)["ended_height"]
    await_backup(net, 0, height)
    say("a payment is final in block", height)
    net.stop()


if CONTROL:
    pay()
else:
    assert net.reach(10)
    net.stop()
cards = [card(net, i) for i in producers]
if not CONTROL:
    assert start()
    pay()
made = assemble(net, cards)
assert made["lossless"]
for i in producers:
    net.run("chain", "restart", "join", *net.stopped(i), "--hash", made["hash"], net.dir / made["hash"])

if not start():
    say("no block is made:", net.states(), net.log(0))
    net.stop()
    done = try_assemble(net, [card(net, i) for i in producers])
    if done.returncode:
        say("with new cards, `assemble` says:", done.stdout.splitlines()[-1])
        net.run("restore", "--home", net.home(0), place)
        done = try_assemble(net, [card(net, i) for i in producers], "--may-lose-blocks")
    for i in producers:
        join(net, i, json.loads(done.stdout)["hash"])
    assert start(), net.log(0, 5)
until(lambda: net.balance(ann), 3)
verdict(
    net.balance(ann) != 5_000_000,
    "a restart that was to lose nothing has taken a final payment off every node",
    "the final payment is still there",
)
