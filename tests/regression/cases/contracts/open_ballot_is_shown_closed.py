"""After a halt, `ballot show` calls a ballot closed while it still takes votes.

Three of five producers are down over the deadline, which therefore moves by the halt's length. One comes
back, so blocks are confirmed but not final. `ballot show` reads the deadline in the final state, which has
no halt yet, and holds it against the time of the latest confirmed block. It says "closed, and not tallied
yet", which is true of neither state, and a vote that is sent afterwards counts. `treasury show` and a
member's `statement` say the same. With --control all three come back.
"""

import signal
import time

from harness.addresses import sheet
from harness.case import CONTROL, say, verdict, wait_for
from harness.net import Net, ballot

net = Net(producers=5)
key, ann = net.user()
treasury = net.treasury(sheet([("ann", ann, 1)]))["treasury"]
deadline = int(time.time()) + 12
closes = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(deadline))
net.json(*ballot(treasury, "open", "hall", "Build the hall?", "--closes", closes))
net.signal(signal.SIGSTOP, 3, 4)
time.sleep(3)
net.signal(signal.SIGSTOP, 2)
assert time.time() < deadline - 1
time.sleep(deadline + 20 - time.time())
net.signal(signal.SIGCONT, *([2, 3, 4] if CONTROL else [2]))
level = "final" if CONTROL else "confirmed"
wait_for(lambda: net.get("/v1/status")[level]["time"] > 1000 * deadline + 20_000)
assert net.ready(0) == "ready"
shown = net.run(*ballot(treasury, "show", "hall")).stdout
net.run("treasury", "statement", treasury, "ann")
voted = net.run(*ballot(treasury, "vote", "hall", "yes", "--wait", "confirmed"), key=key)
assert voted.returncode == 0, "the moved deadline has passed already"
net.signal(signal.SIGCONT, 3, 4)
wait_for(lambda: 'voted "yes"' in net.attempt("treasury", "statement", treasury, "ann").stdout)
say("the vote is final")
verdict("closed" in shown, "the ballot was shown as closed, and then took a vote", "it was shown as open")
