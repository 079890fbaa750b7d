"""On an upgraded treasury with a few hundred past payments, `--dry-run` passes, and the command sends, a
payment that must fail.

The first order must index the old ids, which uses up the trial's 5,000 units before any check
(cli/src/commands/treasury/trial.rs), and running out counts as no obstacle. A failed order keeps no index, so
it repeats. --control has 20 past payments.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness.addresses import sheet, someone
from harness.case import CONTROL, first_release, verdict
from harness.operators import Operators

net = Operators(1, 0, "100ms", binary=first_release())
treasury = net.treasury(sheet([(f"m{i}", someone(f"m{i}"), 1) for i in range(5)]))["treasury"]
with ThreadPoolExecutor(8) as pool:
    list(
        pool.map(
            lambda i: net.json(
                "treasury", "withdraw", treasury, someone("supplier"), 1, "--id", f"Invoice-2026-{i}"
            ),
            range(20 if CONTROL else 500),
        )
    )
net.upgrade()
time.sleep(1)
dry = net.run("treasury", "grant", treasury, 1, "--id", "invoice-2026-7", "--dry-run").returncode
sent = (
    "sending transaction"
    in net.run("treasury", "withdraw", treasury, someone("supplier"), 5000, "--id", "too-much").stderr
)
net.run("treasury", "withdraw", treasury, someone("supplier"), 5, "--id", "fine")
verdict(
    dry == 0 or sent,
    f"the dry run of a taken id exits {dry}; an overdraft was {'' if sent else 'not '}sent",
    "both were refused",
)
