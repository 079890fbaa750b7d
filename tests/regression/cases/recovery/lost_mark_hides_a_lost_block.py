"""A lone producer whose log has lost its last blocks waits for ever with no advice, if its mark is gone too.

A container with no volume for marks loses its mark at every start. The verdict is then `Unproven`, and never
`LacksBlock`. The node logs only that it is catching up, and names neither `restore` nor --trust-disk. With
--control the mark is kept.
"""

import os
import shutil

from harness.case import CONTROL, say, until, verdict
from harness.operators import Operators

net = Operators(1)
assert net.reach(10)
(log,) = net.files(0, "blocks-000000000000")
size = log.stat().st_size
assert net.reach(20)
net.kill(0)
os.truncate(log, size)
if not CONTROL:
    shutil.rmtree(os.environ["XDG_STATE_HOME"])
net.start(0)
words = ("log has lost block" if CONTROL else "mark of this producer", "marrowgate restore", "--trust-disk")
is_told = until(lambda: all(it in net.whole_log(0) for it in words), 25)
say(net.state(0), net.log(0, 5))
verdict(not is_told, "the producer waits, and does not say why", "the producer says why, and what to do")
