"""After about twenty imports that shift the members' ids, an import empties the register and can never
finish.

Each correction of an id lengthens that member's list of aliases, which every later correction reads and
writes whole. A chunk prepays a fixed amount, and `import` has no --max-units. So the removals load, the
additions run out of units, and resuming fails in the same way every time. No dividend, grant, ballot or move
works until the officers give the sheet up. Here ten members' ids shift by one in each import, as
docs/reference/treasury.md allows. --control changes their shares in each import instead.
"""

from pathlib import Path

from harness.addresses import sheet, someone
from harness.case import CONTROL, say, verdict
from harness.net import Net

net = Net(block_time="100ms")


def rows(month: int) -> Path:
    shift, more = (0, month) if CONTROL else (month, 0)
    return sheet([(f"M-{i + shift:06}", someone(str(i)), 100 + more) for i in range(10)])


treasury = net.treasury(rows(0))["treasury"]
for month in range(1, 41):
    done = net.attempt("treasury", "import", treasury, file := rows(month), "--yes")
    if done.returncode:
        say(f"import {month}:", done.stderr.splitlines()[-1])
        break
for _ in range(3):
    say("the same sheet again: exit", net.attempt("treasury", "import", treasury, file, "--yes").returncode)
now = net.json("treasury", "show", treasury)
say("members:", now["members"], "half loaded:", now["half_loaded"])
net.run("treasury", "dividend", treasury, 100, "--id", "q1")
verdict(
    now["half_loaded"],
    f"import {month} of a valid sheet left the register half loaded, and cannot be resumed",
    "all 40 imports loaded",
)
