"""Ann undoes a mistaken import with --restore, and her coins for fees run out while it loads. The error
prints the command that resumes it, but without --restore. Run as printed, that is refused, and the refusal
does not name --restore either. So the register stays half loaded. With --control she adds it herself.
"""

import shlex

from harness.case import CONTROL, capture, say, verdict
from harness.coop import Coop, file

coop = Coop(3000)
net = coop.net
undo = ["--undo", coop.do("import", file("cut.csv", "member,shares\n1001,10\n"), "--yes")["revision"]]
ann, anns = net.officer(1)
coop.do("officers", anns, "--threshold", 1)
net.json("transfer", net.address(), "0.99", key=ann)

right = file("right.csv", "member,shares\n" + "".join(f"{1001 + i},10\n" for i in range(3000)))
words = coop.words("import", right, "--members", 3000, "--total-shares", 30_000, *undo, "--yes")
advice = capture(r"resume with `marrowgate (.*?)`", net.attempt(*words, key=ann).stderr)
net.json("transfer", anns, 100)
assert coop.do("show")["half_loaded"]

net.run(*shlex.split(advice), *undo * (CONTROL and "--undo" not in advice), key=ann)
shown = coop.do("show")
say("the register has", shown["members"], "members")
verdict(shown["half_loaded"], "the advised command does not resume the import", "the import is resumed")
