"""While a payout runs, `--dry-run` finds no obstacle to payments that are sure to fail, and they are sent.

The treasury holds 1,000 coins, and dividend q1 of 900 is running. A dry run of 900 more, of q1 with another
amount, and of q1 itself all exit 0 with no obstacles, since the checks see only the state before the payout.
The real command is then sent, waits out the payout with its whole fee held, and fails. --control makes the
same checks once the payout has landed.
"""

import json
import time

from harness.addresses import sheet, someone
from harness.case import CONTROL, say, verdict
from harness.net import Net

net = Net()
treasury = net.treasury(sheet([(str(i), someone(str(i)), 1) for i in range(60000)]))["treasury"]
net.json("treasury", "dividend", treasury, 900, "--id", "q1", "--wait", "final" if CONTROL else "none")
time.sleep(1)
passed = []
for words in ((900, "--id", "q2"), (5, "--id", "q1"), (900, "--id", "q1")):
    done = net.attempt("--json", "treasury", "dividend", treasury, *words, "--dry-run")
    say("dry run of", *words, ": exit", done.returncode, json.loads(done.stdout)["obstacles"])
    passed += [words] * (done.returncode == 0)
sent = "sending transaction" in net.run("treasury", "dividend", treasury, 900, "--id", "q2").stderr
verdict(
    bool(passed) or sent,
    f"{len(passed)} dry runs passed, and a call that had to fail was {'' if sent else 'not '}sent",
    "every obstacle was named",
)
