"""A change of a member that is run again says that it has failed, although its first try has made it.

The first try dies while it sends. Its transaction arrives when the second has planned the change, and reads
its basis. With --control it arrives before the second try begins.
"""

import random

from harness.addresses import sheet, someone
from harness.case import CONTROL, verdict
from harness.mishaps import Terminal
from harness.net import Net

net = Net(block_time="100ms")
terminal, officer, failed = Terminal(net, random.Random(0)), net.user(1_000)[0], list[str]()
rows = [(id, someone(id), 10) for id in ("ada", "ben", "cy")]
treasury = net.json("treasury", "create", sheet(rows), key=officer)["treasury"]
net.json("treasury", "import", treasury, sheet(rows[:2]), "--yes", key=officer)


def let_the_first_arrive(request: bytes) -> None:
    if b"basis" in request and terminal.late:
        terminal.release(terminal.late.pop())


changes = ("rekey", "ada", someone("new")), ("rename", "ben", "bob"), ("readmit", "cy", "--shares", "10")
for verb, *more in changes:
    words = ("treasury", verb, treasury, *more)
    assert terminal.hold(officer, *words)
    if CONTROL:
        terminal.release(terminal.late.pop())
    terminal.holder.passes, terminal.holder.before = 99, let_the_first_arrive
    second = terminal.finish(terminal.start(officer, words, terminal.holder.api))
    assert not terminal.late, "the first try must have arrived"
    failed += [second.stderr] * (second.returncode != 0)
    terminal.holder.before = lambda _: None
verdict(failed, f"a change that was made is said to have failed: {failed}", "each is called done")
