"""While a node makes its index of receipts again it refuses every read and payment, but `marrowgate_ready` is
1.

The index of an archive is lost, and its disk takes 10 ms for a read, which stands in for a long history. The
metric comes from the chain alone, while the status and the health check also ask the index. So no rule of
deploy/alerts.yml can fire, however many hours the node serves nobody. --control keeps the index.
"""

import shutil
import time

from harness.case import CONTROL, say, verdict, wait_for
from harness.loopback import http
from harness.net import Net

net = Net(1, 1, block_time="50ms")
assert net.reach(1100, 1)
net.stop(1)
if not CONTROL:
    shutil.rmtree(net.home(1) / "data" / "history")
old = [word for it in net.files(1, "blocks-*")[:-3] for word in ("-P", it)]
slow = ["-e", "trace=pread64", "-e", "inject=pread64:delay_enter=10000"]
net.start(1, "strace", "-Dfqq", "--seccomp-bpf", "-o", "/dev/null", *old, *slow)
wait_for(lambda: net.metrics(1).get("ready") == 1, 200)
path, wrong = f"{net.api(1)}/v1/accounts/{net.address()}", 0
for second in range(20):
    health, read, ready = http(f"{net.api(1)}/v1/health"), http(path)[0], net.metrics(1).get("ready")
    wrong += (health[0], read, ready) == (503, 503, 1)
    if second % 5 == 0:
        say(f"marrowgate_ready {ready}, a balance {read}, health {health}")
    time.sleep(1)
verdict(wrong > 10, f"marrowgate_ready was 1 in {wrong} s in which the node refused everyone")
