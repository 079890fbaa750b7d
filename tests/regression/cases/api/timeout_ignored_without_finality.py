"""While blocks are confirmed but not final, a treasury payment's command ignores `--timeout` and hangs in
silence.

Three of seven producers are down, so blocks are confirmed and none is final. One officer proposes a
withdrawal with `--wait confirmed`. A second approves it with `--timeout 5s`. That command first waits for the
other's ended call to be final, by a wait with no time-out, and giving `--timeout` also switches off the two
minutes after which a command gives up. A rerun of a payment that timed out hangs likewise. With --control no
producer is down.
"""

import subprocess

from harness.addresses import sheet, someone
from harness.case import CONTROL, say, spawn, until, verdict
from harness.net import Net

net = Net(producers=7, block_time="500ms")
treasury = net.treasury(sheet([("a", someone("a"), 1)]))["treasury"]
officers = net.board(treasury, 3, 2)
if not CONTROL:
    net.kill(4, 5, 6)
pay = ("treasury", "withdraw", treasury, someone("shop"), 5, "--id", "rent", "--wait", "confirmed")
proposal = net.json(*pay, key=officers[0][0])["proposal"]
words = net.command("treasury", "approve", treasury, proposal, "--timeout", "5s", key=officers[1][0])
child = spawn(*words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
has_ended = until(lambda: child.poll() is not None, 150)
child.kill()
status = net.get("/v1/status")
say(
    "confirmed",
    status["confirmed_height"],
    "final",
    status["final_height"],
    "; it said:",
    child.communicate()[0],
)
verdict(not has_ended, "with --timeout 5s it still waits after 150 s", "it ended")
