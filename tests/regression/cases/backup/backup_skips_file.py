"""`backup` of a failing disk leaves out a file of blocks, and still reports success.

A file whose inode cannot be read is listed by its folder, and `stat` on it gives EIO. `Path::is_file`
turns that into "not a file". Here strace gives that error for the log's file, and for nothing else.
The restored node lacks blocks that were final before the backup began.
"""

import os
import shutil
import subprocess
import time

from harness.addresses import someone
from harness.case import BINARY, CONTROL, WORK, say, verdict
from harness.net import Net

net, copy = Net(), WORK / "copy"
final = [net.json("transfer", someone("payee"), coins)["ended_height"] for coins in (1, 2, 3)][-1]
log = max(net.files(0, "blocks-*"), key=lambda it: it.stat().st_size)
fault = (
    []
    if CONTROL
    else ["strace", "-f", "-o", os.devnull, "-P", str(log), "-e", "inject=statx,newfstatat,openat:error=EIO"]
)
done = subprocess.run([*fault, BINARY, "backup", "--home", net.home(0), copy], capture_output=True, text=True)
say(f"backup exits with {done.returncode}:", (done.stderr + done.stdout).splitlines()[0])
if done.returncode != 0:
    verdict(False, "the backup said that it failed")
net.kill(0)
shutil.rmtree(net.home(0) / "data")
shutil.copytree(copy, net.home(0) / "data")
net.start(0)
deadline = time.time() + 30
while (restored := net.height()) < 0 and time.time() < deadline:
    time.sleep(0.1)
assert restored >= 0, net.log(0)
say(f"block {final} was final before the backup, and the restored node has {restored}")
verdict(restored < final, "the backup succeeded, and lacks final blocks", "the backup has the final blocks")
