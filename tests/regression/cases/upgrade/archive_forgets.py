"""A 0.1.0 node that kept every block is upgraded with its two-byte data/FORMAT lost, and deletes the
network's only copy of old final blocks.

Under 0.1.0 the producer has `keep_blocks` and a follower keeps everything. The follower becomes an archive
only if FORMAT reads "1" at its first start, and a `stat` of the mark that is then written succeeds. Otherwise
it is a plain node, logs nothing of that, and deletes what is outside its window. With --bit the trigger is
one flipped bit in FORMAT, with --stat one EIO for that `stat` (through strace), and with --control there is
none. `chain.window_bytes` is lowered only so that a short chain is longer than the window.
"""

import sys
import time

from harness.case import CONTROL, say, verdict
from harness.operators import PrunedOldNet

net = PrunedOldNet(followers=1)
net.edit(1, "[chain]\n", "[chain]\nwindow_bytes = 2000000\n")
data, wrapper = net.home(1) / "data", []
if CONTROL:
    say("nothing is damaged")
elif "--stat" in sys.argv:
    wrapper = [
        "strace",
        "-Dfqq",
        "-o",
        "/dev/null",
        "-P",
        str(data / "FROM-FORMAT-1"),
        "-e",
        "inject=statx:error=EIO:when=1",
    ]
elif "--bit" in sys.argv:
    first, *rest = (data / "FORMAT").read_bytes()
    (data / "FORMAT").write_bytes(bytes([first ^ 1, *rest]))
else:
    (data / "FORMAT").unlink()
net.start(0)
net.start(1, *wrapper)
say("the follower's first start after the upgrade:", net.ready(1), net.log(1, 5))
time.sleep(5)
net.stop(1)
net.edit(1, "[chain]\n", "[chain]\narchive = true\n")
net.start(1)
net.ready(1)
time.sleep(10)
answers = net.answers()
say(
    "after a start with `chain.archive = true` the nodes answer",
    answers,
    "; the follower's first height is",
    net.get("/v1/status", 1).get("first_height"),
    "; the transfer is",
    net.get(f"/v1/transactions/{net.paid['id']}", 1).get("status", "unknown"),
)
wrong = net.alive(1) and 200 not in answers
verdict(wrong, f"no node has final block {net.paid['height']} any more", "it did not show")
