"""One passing read error on key.json makes a node exit 78, so systemd never starts it again. The docs give
1 for a failed read. --control injects nothing.
"""

import os

from harness.case import CONTROL, say, verdict
from harness.operators import Operators

net = Operators(1)
net.stop(0)
fault = [] if CONTROL else ["-e", "inject=read:error=EIO:when=1"]
net.start(0, "strace", "-Dqq", "-o", os.devnull, "-P", net.home(0) / "key.json", "-e", "trace=read", *fault)
say(state := net.ready(0), net.whole_log(0))
verdict(state == "exit 78", f"after a passing read error the node is: {state}")
