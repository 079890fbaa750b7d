"""An import is proposed, `step_units` changes, and the last approver's command is killed while it loads.
`show` and `approve` say that `import` with the sheet resumes it. That makes a new proposal instead, and the
register stays half loaded until the whole board approves again. With --control `unit_price` changes.
"""

import time
from subprocess import PIPE

from harness.addresses import crowd, sheet
from harness.case import CONTROL, say, spawn, verdict, wait_for
from harness.changing import Changing

net, members = Changing(1, block_time="500ms"), crowd(30_000)
treasury, whole = net.treasury(sheet(members[:5]))["treasury"], sheet(members)
(ann, _), (bob, _) = net.board(treasury, 2, 2)


def is_half_loaded() -> bool:
    return "half loaded" in net.attempt("treasury", "show", treasury).stdout


proposal = net.json("treasury", "import", treasury, whole, "--yes", key=ann)["proposal"]
assert net.change("--set", "unit_price=2" if CONTROL else "step_units=300")
approval = spawn(*net.command("treasury", "approve", treasury, proposal, "--yes", key=bob), stderr=PIPE)
assert approval.stderr
next(it for it in approval.stderr if it.startswith(b"sending"))
time.sleep(0.1)
approval.kill()
wait_for(is_half_loaded, 10)
say(net.attempt("treasury", "import", treasury, whole, "--yes", key=bob).stdout)
verdict(is_half_loaded(), "an officer cannot finish the approved import", "it was finished")
