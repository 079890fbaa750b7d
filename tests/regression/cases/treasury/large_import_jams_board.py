"""A board cannot import a sheet that changes over about 8,300 rows, and trying leaves the treasury unable to
pay.

With a threshold above 1 the proposer publishes the rows, in pieces of 4,000 bytes. The register's view
`published` returns up to 200 of them, and from 129 on it dies at the contract's 2 MiB of memory. Everything
reads that view: - `treasury proposals` fails for everyone, also for the other proposals, and `treasury
approve` fails; - the second officer's `import` with their own copy gives the last approval, and only then
reads it. The register is now half loaded with no chunk in, every attempt to resume fails alike, and no
dividend, grant, ballot or move works until the board gives the sheet up. Here a 2-of-3 treasury of 15,000
members updates everybody's shares, as at a year's end. --control updates 5,000 of them. --rows=N updates that
many.
"""

import sys
from pathlib import Path

from harness.addresses import sheet, someone
from harness.case import CONTROL, say, verdict
from harness.net import Net

ROWS = int(next((it[7:] for it in sys.argv if it.startswith("--rows=")), 5000 if CONTROL else 15000))
net = Net()
rows = [(f"M{i:06}", someone(str(i)), 100) for i in range(15000)]
treasury = net.treasury(sheet(rows))["treasury"]
officers = [it[0] for it in net.board(treasury, 3, 2)]
file = sheet([(id, address, shares + (i < ROWS)) for i, (id, address, shares) in enumerate(rows)])


def run(*words: object, key: Path) -> int:
    done = net.attempt("treasury", *words, key=key)
    say(f"{words[0]}: exit {done.returncode}", done.stderr.splitlines()[-1][-170:] if done.returncode else "")
    return done.returncode


proposal = net.json("treasury", "import", treasury, file, "--yes", key=officers[0])["proposal"]
say(f"the first officer has proposed an import of {ROWS} rows")
failures = run("proposals", treasury, key=officers[1]) + run(
    "approve", treasury, proposal, "--yes", key=officers[1]
)
for key in (officers[1], officers[2], officers[0]):
    failures += run("import", treasury, file, "--yes", key=key)
now = net.json("treasury", "show", treasury)
say(
    "half loaded:",
    now["half_loaded"],
    " total shares:",
    now["total_shares"],
    "of the sheet's",
    1_500_000 + ROWS,
)
failures += run("dividend", treasury, 100, "--id", "q1", key=officers[0])
verdict(
    failures > 0,
    "the import can be neither reviewed nor loaded" + ", and the treasury cannot pay" * now["half_loaded"],
    "the import was reviewed and loaded",
)
